# An RWF_APPEND with a reused io_uring entry overwrote other appends

**Found by.** An independent tester of clients and applications, a model.

**Symptom.** 17 to 32 of 600 fsynced records were lost.

**Cause.** A vectored entry of another registered file matched by its offset alone.

**Fix.** An entry decides only if its buffers have the request's data. One whose vector may have been reused
decides only if it names the file, and has the exact offset or its ring
[still has the running entry](queued_ring_append_eintr.md). Other such entries
can only make the caller count as untraced. If the running entry is overwritten, another with the same data and
other flags is still taken for it.

**Cost.** More writes that overlap another node's extension give `EINTR`: 88 of the scenario's 600.

**Test.** `regressions/reused_entry_append_overwrites.py`.

**Later.** No reading of the ring can be certain: the kernel copies an entry at its submission, and the program may then
prepare another in its slot. `ring_append_takes_other_flags.py` shows the loss on 1.2.1. Since 1.3.0 the daemon reads no
ring, for writes, truncations or reads, and treats those requests like those of an untraced caller. So a write that
overlaps another node's extension gives `EINTR`, and four scenarios that had demanded its success now accept that.
