# A read saw part of a write above 1 MiB

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** A reader saw bytes of two writes of 8 MiB, also on the writer's node. Large appends of two nodes interleaved.

**Cause:** The kernel splits the call into requests, and does not mark them as parts. Each part took the inode lock anew.

**Fix:** The daemon reads the size of the call through `/proc`, and [keeps the guard](../../docs/design/open-files.md#split-calls)
of the inode lock until the last part. A wrong size only delays other calls: each part is still committed and published by itself.

| Rejected, without a build | Reason |
|---|---|
| A `LockPin` | It excludes neither local calls nor the forwarded ones of other nodes |
| Publishing the size only with the last part | A call that ends early, as at an invalid buffer, would return without it |
| Answering the parts, and writing all with the last | After an error of the last part, the kernel reports the others as written |
| A short count after the first part | Programs take a short read of a regular file for its end |

**Open:**

- The death of the node or a snapshot can separate the parts. One commit would need a log entry of up to 2 GiB, or extents that a replay can discard, which is a new disk format.
  Discarding parts would also lose confirmed data. If a part fails, `fuse_direct_io()` returns the size of the earlier ones: after the kill of its node, a `write` of 64 MiB returned 10,485,712, and the file had one part more.
  The survivors cannot tell whether the caller has got that result. Only a daemon that copied the whole buffer from `/proc` and committed it before its first reply could be atomic, and a killed or shortened call would then write more than it reports.
- The size of an io_uring or uninspectable call is unknown. A guess would keep the lock for as long as a program reads in steps of 1 MiB.
- 256 short `iovec` segments fill a request of any size from 256 bytes. Only an inspection of nearly every request would find them.
- A caller that gets no CPU for 2 s between two parts loses the lock. So does [a call of over 5 s](large_write_evicts_healthy_node.md).

**Cost:** One read of `/proc` for each request of 512 KiB or more that is a whole `read` or `write`, and five on another thread for a split call.
One thread on a loaded machine, in three alternating runs: cached reads of 1 MiB fell from 2,860-3,340 to 1,610-1,790 MiB/s, and those of 8 MiB from 2,970-3,220 to 2,120-2,720 MiB/s.
Writes stayed between 320 and 390 MiB/s. `stat` and small reads wait for a whole large write. A call that ends early at the end of a request blocks its file for 2 s.

**Test:** `regressions/sizes/large_write_is_not_atomic.py` and `large_call_releases_lock.py`. `known_issues/data/crash_tears_large_write.py` and
`segmented_write_is_not_atomic.py` show the rest.
