# The report of a damaged slot table aborted the mount

**Found by** the lead (a model), in repeated runs of a scenario.

**Symptom.** In 6 of 10 mounts after damage to the node's own slot table, the daemon aborted with `check failed: position->second == sector`.

**Cause.** Since a051bb16, the repair of a table reports that the quota counters may be wrong. The `DamageMonitor` stored that at once, and so allocated a block while the table was still loading.
The allocation and the load then had different objects for one sector.

**Fix.** The monitor queues all reports until the filesystem has loaded its slot. That also covers reports about record 0 and the quota table during the start.

**Cost.** None.

**Test.** `tests/scenarios/regressions/damage/damaged_slot_sector_shortens_diff.py`.
