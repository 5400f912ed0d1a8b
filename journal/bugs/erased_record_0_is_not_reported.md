# An erased record 0 ended all quotas without a report

**Found by** the developer of [an earlier fix](damaged_record_0_loses_snapshots.md), a model, by reading.

**Symptom.** On a volume without snapshots, no limit was enforced after record 0 had been zeroed, and `status` listed no damage.

**Cause.** A new volume has not written that record either, and nothing else showed that limits had existed.

**Fix.** A compatible feature of the superblock shows it. `quota set` sets it after the commit of the limits. So does any node that loads limits without it, which covers those of release 1.3.0,
and its rewrites of the superblock. A node then treats an unwritten record as damaged, and lists the loss at each mount until the limits are restored.

Failing every write until the repair was rejected: one sector would stop the whole volume for the sake of its limits.

**Cost.** One write of the superblock per volume. The limits are still not enforced until `fsck --repair`.

**Test.** `tests/scenarios/regressions/damage/erased_record_0_is_not_reported.py`.
