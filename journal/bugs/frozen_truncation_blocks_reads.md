# A frozen truncation of a dirty mapped file blocks its readers

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** Reads of that file on other nodes wait for the thaw. A regression of
[truncate_during_freeze](truncate_during_freeze.md).

**Cause.** The kernel withholds write-backs until the truncation is answered.

**Fix.** None; no attempt was built. Answering the truncation changes the frozen volume, and releasing the
lock gives stale reads. Serving no writable page during a freeze would stop every program that only loads from
such a mapping.

**Cost.** None.

**Test.** `known_issues/frozen_truncation_blocks_reads.py`.
