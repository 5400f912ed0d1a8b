# `quota set` kept the repair from restoring the other limits

**Found by** a tester, a model, by reading.

**Symptom.** After record 0 had been erased, `quota set` succeeded. `fsck --repair` then restored none of the earlier limits.

**Cause.** The command replaced the pointer that marks the limits as lost, so the repair did not search for them and freed their blocks.

**Fix.** An update of a system file whose pointer is lost fails and names the repair, unless the node still has the content in its cache.

**Cost.** After such damage no limit can be set before `fsck --repair`, also on a volume that has never had one.

**Test.** `tests/scenarios/regressions/damage/quota_set_discards_lost_limits.py`.
