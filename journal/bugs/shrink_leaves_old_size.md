# sendfile and lseek used the size from before a remote shrink

**Found by:** An independent tester, a model.

**Symptom:** `sendfile` returned up to 60,001 bytes of 1,001. `lseek(SEEK_END)` returned old sizes, and
page-aligned ones that the file never had.

**Cause:** A watcher can acknowledge a shrink before it has lowered its size, and a pinned sender does not wait.
The kernel ignores a short READ or a GETATTR that an invalidation has overtaken, and takes the offset of an empty
READ for the size.

**Fix:** A short page READ and the GETATTR of an `lseek` wait until a refetch has lowered the size, under both
protocols. The refetch blocks on the READ's page, so a second worker reads the cached size. The first version
livelocked when a local truncation waited for that page; such a READ is now answered, which leaves the window in
docs/design/open-files.md.

**Cost:** By count: one refetch and a second execution of the first such request after a shrink.

**Test:** `tests/scenarios/regressions/sizes/shrink_leaves_old_size.py`.
