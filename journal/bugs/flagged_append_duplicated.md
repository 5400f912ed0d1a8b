# A daemon crash duplicates part of an RWF_APPEND

**Found by.** The model that fixed [large_append_duplicated](large_append_duplicated.md) noted it.
Another model reproduced it.

**Symptom.** After a short count from io_uring or to an untraced caller, every call succeeded, and the file had
1 MiB too much.

**Cause.** A committed part gets `EIO`, which the kernel turns into a short count. The WRITE does not carry the
flag, and `may_continue_append` finds it only in the arguments of a traced `pwritev2`.

**Fix.** Not reached.

**Cost.** None.

**Test.** `known_issues/flagged_append_duplicated.py`.
