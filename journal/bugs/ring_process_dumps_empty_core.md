# A process that was aborted in io_uring_enter left an empty core dump

**Found by.** An independent tester of clients and applications, a model.

**Symptom.** `core` had 0 bytes. A regression of [failed_ring_write_truncates](failed_ring_write_truncates.md).

**Cause.** The dump starts with a truncation while `/proc` still shows the interrupted call, so the daemon took it
for the rollback of a failed write.

**Fix.** A thread whose status has `CoreDumping: 1` undoes no write.

**Cost.** By count: one read in `/proc` per truncation to a possible cached size.

**Test.** `regressions/ring_process_dumps_empty_core.py`, which needs a relative `kernel.core_pattern`.
