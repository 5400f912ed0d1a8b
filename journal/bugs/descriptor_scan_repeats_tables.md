# A scan for descriptors reads a table once for each of its threads

**Found by:** a developer (a model), in a profile of `SEED=4108 scripts/chaos-run.sh` on 64 nodes.

**Symptom:** During a pause of the disk, 400 threads kept all 32 cores in the kernel, and went on for 10 s after its end. Five to seven daemons
grew to 1.5 GB, lost their leases again and were demoted. Calls that spanned the pause of 13 s took 30 to 34 s.

**Cause:** A node with writable pages searches `/proc` for descriptors when its lease expires. The search skipped only the threads that share the table of the
main thread. The workloads have about 3,000 threads in one table per mount, so it listed each table up to 29 times, and kept all those paths in memory.

**Fix:** `find_file_link()` compares a thread with those that it has read, and visits one table at a time.

**Cost:** One `kcmp` for each pair of a thread and a table.

**Test:** `ProcessScanTest.ReadsADescriptorTableOfSeveralThreadsOnce`.
