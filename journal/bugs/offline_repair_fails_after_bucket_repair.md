# The offline repair failed after an online repair between two snapshots

**Found by** a tester, a model.

**Symptom.** `fsck --repair` ended with `block N is not retained`, and each later check called the intact second snapshot damaged.

**Cause.** The repair replaces a former bucket by a copy. That copy lasted until the current epoch, although the online repair had dropped the bucket before the second snapshot.

**Fix.** The copy ends with the last snapshot that has the bucket.

**Cost.** None.

**Test.** `tests/scenarios/regressions/damage/offline_repair_fails_after_bucket_repair.py`.
