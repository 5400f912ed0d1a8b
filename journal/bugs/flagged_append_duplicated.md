# A daemon crash duplicates part of an RWF_APPEND

**Found by.** The model that fixed [large_append_duplicated](large_append_duplicated.md) noted it.
Another model reproduced it.

**Symptom.** After a short count from io_uring or to an untraced caller, every call succeeded, and the file had
1 MiB too much.

**Cause.** A committed part gets `EIO`, which the kernel turns into a short count. The WRITE does not carry the
flag, and `may_continue_append` finds it only in the arguments of a traced `pwritev2`.

**Fix.** A failed WRITE whose flags are unknown counts as part of an append if it is resent, or is at a possible
cached size. The next `write`, `fsync` or `close` then fails with `EIO`. After io_uring, a write of any thread of
the process takes that error, since another worker can run the next submission.

**Cost.** A positioned write from AIO, io_uring or an untraced caller that fails with `EIO` in a crash also fails
the next one. By count: up to three reads in `/proc` per failed write.

**Test.** `regressions/flagged_append_duplicated.py`, also with `--untraced`.
