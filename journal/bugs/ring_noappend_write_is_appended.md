# An io_uring write with `RWF_NOAPPEND` was appended

**Found by:** A model that read the documented limits.

**Symptom:** A write through an `O_APPEND` descriptor, at an offset that was the kernel's cached size, went behind another node's appends and reported success.

**Cause:** `fuse_write_flags` sends only the flags of the descriptor, so the request equals that of a contended append. The daemon
[reads no ring](reused_entry_append_overwrites.md) to choose between the two, since the program can overwrite the entry.

**Fix:** In part. The daemon reads the submission queues again, but only to refuse: a write with `RWF_NOAPPEND` and the request's offset gives `EINTR`, and changes nothing.
A finished entry can only cause a false error, so the losses of the earlier reader cannot recur. Other appends succeed as before.

**Still open:** an entry that the program overwrites before the daemon reads it, a ring with `IORING_SETUP_NO_MMAP`, and every uninspectable caller.
No slower way exists for those. If two nodes send a write at the same cached size, one of them is not at the end, and its request is the same for both meanings.
Holding the kernel's inode lock [between turns](queued_ring_append_eintr.md) leaves each first write ambiguous. An error would fail the plain appends to every shared log.

**Cost:** Each contended append of io_uring reads the `maps` and the submission queues of its process (counted).

**Test:** `regressions/sizes/ring_noappend_write_is_appended.py`, and `known_issues/kernel/noappend_write_is_appended.py` for the rest.
