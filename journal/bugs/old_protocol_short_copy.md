# Under protocol 1.1, copies end at the old size (open)

**Found by:** An independent tester, a model.

**Symptom:** `sendfile`, `splice`, `copy_file_range` and AIO reads miss another node's append, and a page fault
there raises `SIGBUS`.

**Cause:** A writer of protocol 1.1 waits for a reader only while it takes the lock, before the new size exists.

**Fix:** None. An attempt raised the cached size to 2^62 before each release of the lock. The scenario passed, but
during 1,796 appends two followers got zeros from `sendfile` 18 times, and `lseek(SEEK_END)` returned an inflated
size 9 times: both read the cached size after their reply. Wrong data is worse than a short copy, so it was
removed. An `fstat`, an `lseek` to the end or an `open` refreshes the size.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/old_protocol_short_copy.py`.
