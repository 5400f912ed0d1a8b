# Far below 256 dirty files, jobs exited with 0 on a node without a lease

**Found by:** A tester (a model), on saturated CPUs.

**Symptom:** Up to 123 of 200 jobs without a descriptor exited after the lease expiry, and other nodes read the old content.

**Cause:** The withheld page is released if the invalidation of the other pages makes no progress for 1 s, which ends a deadlock with `ftruncate`. Three delays passed for that deadlock:

- The invalidation waited for its turn, or for a thread. Each withheld page blocks two, and the pool grew by only 60 threads per second.
- After a gap of 250 ms had ended the collection, further write-backs got no early reply, and blocked the pass.
- The event loop got no CPU.

**Fix:** The timeout runs only while each first pass of the file has a thread, and counts polls instead of the time. Early replies continue until the pass ends.

**Undone:** a929eb17 also added two threads to the pool for each withheld page, and one at once for a superseding pass. They ran the scans of `/proc` instead, about 50 at once, and `lease_expiry_starts_scan_per_file` failed.
Counting only the running jobs still gave up to 26. This scenario passes without those threads, but [another](dirty_mappings_delay_size_inflation.md) does not always.

**Still possible:** a thread that gets no CPU for 1 s in the middle of a pass.

**Cost:** Jobs that are deadlocked in `ftruncate` are released in batches, not all after 1 s: a tester measured about 25 per second, with the larger pool. Scratch files without a mapping do not reach this code.

**Test:** `regressions/mapping/queued_invalidation_releases_exit.py`.
