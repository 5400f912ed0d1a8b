# A full volume sometimes changes during a freeze

**Found by:** A tester (a model).

**Symptom:** Six writers on three nodes kept getting `ENOSPC` on 128 MiB. In 9 of 190 freezes, the image differed 1.5 s after `freeze` had returned, and `thaw` succeeded.
The changed blocks were probably both copies of a log. The data and `fsck` were right.

**Cause:** Not traced. It precedes [the pause of the pools' maintenance](large_removal_fails_freeze.md). Release 1.3.0 was not tried.

**Fix:** None was tried, and there is no test.
