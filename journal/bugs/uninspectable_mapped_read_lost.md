# An untraced caller's read into a mapping lost data

**Found by.** Listed as a known fault; an independent tester, a model, wrote the scenario.

**Symptom.** With the daemon in its own PID namespace, 35 to 52 of 250 reads into a shared mapping were lost
after `fsync`.

**Cause.** The daemon cannot find the buffer of thread 0, and answered as if it were private.

**Fix.** `DroppedPageMonitor` records a possible loss for each mapped file whose dirty pages the daemon has
dropped since its last `fsync`, when such a READ is answered. The next `msync` or `fsync` fails with `EIO`,
and until then `rename` and `link`. If the caller's mappings are visible, only their files are affected.

This is an error, not the right result, and the mapping shows old bytes until then. Failing the READ itself
was rejected: all such callers have the identifier 0, so every read on the node would fail while any process
used SQLite. A drop by `mmap` is detected only by its separate
write-backs of two adjacent pages.

**Cost.** The error also hits a job that only stores to its mapping and reads into other memory, once a `stat`
has dropped its pages. A daemon that runs as root in the PID namespace of the host avoids it.

**Test.** `regressions/uninspectable_mapped_read_lost.py`.
