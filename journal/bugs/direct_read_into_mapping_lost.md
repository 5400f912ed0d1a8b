# An O_DIRECT read from another filesystem into a mapping lost data

**Found by.** Listed as a known fault; an independent tester, a model, wrote the scenario.

**Symptom.** 27 to 33 of 250 reads from a local disk were lost after `msync` and `fsync`.

**Cause.** An invalidation drops pinned pages, and that read sends no request.

**Fix.** After it drops pages that were dirty, `DroppedPageMonitor` inspects the processes that have read
pages of the file. If one maps it and has a readable `O_DIRECT` descriptor of another filesystem, it [reports
a possible loss](uninspectable_mapped_read_lost.md). Delaying the drop while a thread is in such a read was
rejected: the read can start and end between two inspections, and AIO has no thread.

This is an error, not the right result. The loss stays silent if `mmap` drops only one dirty
page, if the source is
another FUSE mount without `O_DIRECT`, if the process is not visible or has read no page itself, or if it
closes the descriptor before the inspection.

**Cost.** One read of `/proc` for each descriptor of those processes at each such drop, on a worker; `fsync`
of the file waits for it (counted). The error also hits a process whose direct reads go to other memory.

**Test.** `regressions/direct_read_into_mapping_lost.py`.
