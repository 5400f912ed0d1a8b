# `retained_bytes` of a snapshot omitted the older ones

**Found by** a tester, a model.

**Symptom.** The manual defines it as what is free once the snapshot and all older ones are destroyed, but it was smaller.

**Cause.** It was the size of that snapshot's own dead list.

**Fix.** It includes the lists of the older snapshots.

**Cost.** A script that adds these numbers must take the last one instead.

**Test.** `tests/scenarios/regressions/backup/retained_size_is_not_cumulative.py`.
