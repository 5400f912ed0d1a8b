# An untraced RWF_NOAPPEND write at an outdated size is appended

**Found by.** The model that fixed [uninspectable_noappend_appends](uninspectable_noappend_appends.md).

**Symptom.** `header,old bodyNEW` instead of `header,NEW body`.

**Cause.** In Linux 6.12, `generic_write_checks` sets the offset of an append to the cached size, and
`fuse_write_flags` sends the flags of the descriptor, with only `O_SYNC` and `O_DSYNC` from the call. The WRITE
equals that of an `O_APPEND` write in every byte. `fuse_dio_wr_exclusive_lock` takes the same lock for both, since
both extend the cached size.

**Fix.** Open; nothing was built. Any reply applies to both calls, and `fuse_dev_do_write` rejects the codes that
restart one. An error is possible, but would fail each contended append of an untraced caller to a shared log. The
right result needs the kernel's inode lock on each node with a writable descriptor during each extension, which is
a new protocol. Those locks would deadlock with the writes that hold them and wait for the extension.

**Cost.** None.

**Test.** `known_issues/uninspectable_noappend_at_old_size.py`.
