# Many directories overloaded a rejoin

**Found by:** An independent tester of names, a model.

**Symptom:** With 64,000 directories, a rejoin took over 30 s and 1 GiB, and could end in another eviction.

**Cause:** One follower started for each directory at once, and another for each prefetched name lock that the
cache evicted.

**Fix:** 64 followers work through a queue. A restored reference keeps its name lock. The rejoin took 7 s and
254 MiB.

**Cost:** A path waits until the subdirectories of each of its ancestors have been checked.

**Test:** `regressions/rejoin_with_many_directories.py`.
