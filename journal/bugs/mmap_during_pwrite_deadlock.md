# mmap deadlocked with another thread's pwrite

**Found by.** An independent tester, a model.

**Symptom.** A process hung for ever if one thread called `mmap(MAP_SHARED)` while another was in a `pwrite`
of that file whose buffer needed a page fault.

**Cause.** With `FOPEN_PARALLEL_DIRECT_WRITES`, `mmap` holds `mmap_lock` and waits in
`fuse_file_cached_io_open` for the write, which needs that lock.

**Fix.** Files are opened without the flag. A descriptor that an older release has opened keeps it until it is
closed.

**Cost.** Overwrites of one file by several threads of one node run one after the other, as extending writes
already did, so each takes a commit of its own. Other files and other nodes are not affected.

**Test.** `regressions/mmap_during_pwrite_deadlock.py`.
