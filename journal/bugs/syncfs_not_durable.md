# `syncfs` returns before changes are durable

**Found by:** An independent tester of the known faults, a model.

**Symptom:** A kill just after a successful `syncfs` lost a `mkdir` and an `unlink`, and with `writeback` also data.

**Cause:** The daemon receives no request for `syncfs`, and the changes had returned before their commit.

**Fix:** Changes [are durable when they return](failure_undoes_chmod.md). The `writeback` option and directory attribute are accepted, but defer
nothing on a real mount (`allows_writeback`); only the simulator and the volume filler still defer. Stores to a shared mapping still need
`msync` or `fsync`. No cheaper fix was found, since the call waits for nothing that the daemon controls:

- `sync_inodes_sb` (`fs/fs-writeback.c`) returns without waiting if the superblock has `SB_I_NO_DATA_INTEGRITY`, as that of FUSE does. So a dirty page or inode does not help.
- SYNCFS is sent only to virtiofs, to `fuseblk`, and with the INIT flag `FUSE_HAS_SYNCFS`. A probe as root on Linux 7.3 got protocol 7.46 without that flag, which protocol 7.47 adds.
  On a later kernel, accepting it would forbid the live return to 1.2.0, which refuses unknown INIT flags.
- `fuseblk` needs root and a block device for each mount, and changes the filesystem type. It was not tried.

**Cost:** `writeback` gains no speed. By earlier measurements, it made sequential writes about 3 times, and writes of 4 KiB 6 times as fast.

**Test:** `tests/scenarios/regressions/recovery/syncfs_not_durable.py`, which reports the two modes separately, and `SettingsTest`.
The scenarios that lost `writeback` data now lose stores to a mapping (`uncommitted_changes.py`). Those that lost names, or checked
`sync MOUNTPOINT`, now require that a call which succeeds is either in effect or reported as lost.
