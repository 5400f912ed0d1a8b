# A write from memory that cannot be pinned fails with EFAULT

**Found by.** An independent tester, a model.

**Symptom.** `write` from the ring of a perf event, or from `memfd_secret`, fails.

**Cause.** In Linux 6.12, `fuse_file_write_iter` uses `fuse_direct_io` for each `FOPEN_DIRECT_IO` descriptor. That
returns the error of `fuse_get_user_pages` before it sends a request, so the daemon cannot act.

**Fix.** Open; nothing was built. The error is explicit. Only the flag of the open selects `fuse_perform_write`,
which copies the buffer, and an open does not show which buffers follow. Without `FOPEN_DIRECT_IO`,
`fuse_fill_write_pages` ends a request at each partial page that is not cached, so a small append that crosses a
page would interleave with those of other nodes.

**Cost.** None.

**Test.** `known_issues/write_from_unpinnable_memory.py`.
