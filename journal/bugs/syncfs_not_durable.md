# `syncfs` returns before changes are durable

**Found by:** An independent tester of the known faults, a model.

**Symptom:** A kill just after a successful `syncfs` lost a `mkdir` and an `unlink`, and with `writeback` also data.

**Cause:** The daemon receives no request for `syncfs`, and the changes had returned before their commit.

**Fix:** Partial. With the default options, changes [are durable when they return](failure_undoes_chmod.md). With `writeback` the fault
remains: use `fsync`. On such a mount the call waits for nothing that the daemon controls:

- `sync_inodes_sb` (`fs/fs-writeback.c`) returns without waiting if the superblock has `SB_I_NO_DATA_INTEGRITY`, as that of FUSE does. So a dirty page or inode does not help.
- SYNCFS is sent only to virtiofs, to `fuseblk`, and with the INIT flag `FUSE_HAS_SYNCFS`. A probe as root on Linux 7.3 got protocol 7.46 without that flag.
  On a later kernel, accepting it would forbid the live return to 1.2.0, which refuses unknown INIT flags.
- `fuseblk` needs root and a block device for each mount, and changes the filesystem type. It was not tried.

**Cost:** None beyond that fix.

**Test:** `tests/scenarios/known_issues/syncfs_not_durable.py`, which reports the two modes separately.
