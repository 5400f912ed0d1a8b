# An io_uring read with a reused entry lost data

**Found by.** Listed as a known fault; an independent tester, a model, wrote the scenario.

**Symptom.** 193 to 229 of 250 reads into a shared mapping were lost after `fsync`.

**Cause.** A READ that matched no entry of the ring counted as a read into private memory.

**Fix.** Such a READ fails with `EAGAIN` if its process has a writable mapping of a file with a recent
write-back. One that may continue a larger read must not fail, because io_uring would then [misplace
data](../mapped-reads.md#finding-the-submission); it is [reported by `fsync`](uninspectable_mapped_read_lost.md).
This is an error, not the right result: in the scenario, 0 to 11 of 250 reads succeed. A concurrent read of the
same range can still be taken for the reused entry.

**Cost.** Reads of such a process into private memory can fail too.

**Test.** `regressions/reused_ring_entry_read_lost.py`.
