# A large vectored append is not atomic after a small append

**Found by:** a tester (a model), in the fix of [split calls](large_write_is_not_atomic.md).

**Symptom:** After an append of 100 bytes, another node sees parts of a `writev` of 128 buffers of 64 KiB, in 20 of 20 calls.

**Cause:** With 128 or more buffers, `LockHistory::may_continue_append()` takes any previous WRITE for a possible earlier part, so the call keeps no lock.

**Fix:** None was built. The list of buffers gives the size of a real first part, which could be compared with that of the previous WRITE.

**Test:** the expected failure of that name.
