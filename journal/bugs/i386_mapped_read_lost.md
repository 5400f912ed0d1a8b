# A 32-bit program's read into a mapping lost data

**Found by.** An independent tester, a model.

**Symptom.** 30 of 2,000 reads of an i386 program were lost, and also reads of a program whose name starts
with `iou-`.

**Cause.** `/proc/TID/syscall` was decoded as x86-64, io_uring workers were recognized by name, and an
unrecognized call counted as a read into private memory.

**Fix.** `translate_i386_call` converts the number and the offset for every user of
`read_blocked_system_call`, and vectors and AIO lists are read with 32-bit words. The ABI comes from
`/proc/TID/auxv`, since reading the executable could send requests. Workers are recognized by `PF_IO_WORKER`.
Any other unrecognized call is [reported](uninspectable_mapped_read_lost.md). The check for `EDEADLK` has its own
parser, and still knows only native calls.

**Cost.** One more read of `/proc` for each located READ, and another for a caller below 4 GiB (counted).

**Test.** `regressions/i386_mapped_read_lost.py`.
