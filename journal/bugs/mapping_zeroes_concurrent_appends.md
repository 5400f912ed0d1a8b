# A late truncation of the page cache zeroed acknowledged appends

**Found by:** An independent tester, a model.

**Symptom:** Appended records became zeros while a third node stored to the mapped header and called `utime`.

**Cause:** A reply that changes the cached size makes its caller truncate the page cache later. It waited for a
READ, the daemon took that sleep for the end of the call, and the READ returned data beyond the reply's size.

**Fix:** No SETATTR, LINK, CREATE, GETATTR or LOOKUP reply raises the size of a file that can have pages. A reply
that may lower it is sent under a `ReplyPin`, which lasts until the caller has finished. Two first versions were
wrong. One took the pin before a forwarded write had ended, and deadlocked. The other let a `stat` pass unpinned
while a lowering SETATTR reply was unprocessed, and damaged 1 record in 300. A caller that `/proc` does not show,
or that stays in state D, counts as finished after 1 s without page READs, and any caller when a live upgrade
begins.

**Cost:** Measured on a busy machine against 1.2.0, with this round's other fixes: a write and a shrinking
`ftruncate` through `O_RDWR` take 3.3 ms instead of 1.7 ms. After a remote shrink, a `stat` of such a file takes
the inode lock in EX.

**Test:** `tests/scenarios/regressions/mapping/mapping_zeroes_concurrent_appends.py`. `mapping_zeroes_after_shrink.py`
covers shrinks.
