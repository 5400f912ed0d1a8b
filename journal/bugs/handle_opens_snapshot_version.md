# A file handle opens the version in a snapshot

**Found by:** An independent tester, a model.

**Symptom:** Without `-o export`, the handle of a removed file opens its version below `.snapshots`.

**Cause:** Such a handle is a reused index and the generation, which both versions share. From reading.

**Fix:** An index serves either live inodes or those of snapshots. The latter take one of 1,024 classes of indexes, by their record and their epoch, so the versions of a file differ unless
their snapshots are a multiple of 1,024 apart. The recovery memory and the optional handover section `fuse.snapshot_indexes` tell the next daemon which unused indexes have served snapshots; it gives all others to live inodes.
Release 1.3.0 passes on neither, so a handle from its time, or from an earlier mount, can still meet another version.

Rejected: another generation for the inodes of snapshots, which would make the kernel mark the open ones as bad in a live upgrade, and separate indexes for each snapshot, which would run out.

**Cost:** The table grows to the peak of live inodes plus that of the inodes of snapshots, and by up to 1,023 unused entries, which live inodes then take. 48 KiB per mount.

**Test:** `regressions/backup/handle_opens_snapshot_version.py` and `InodeTableTest.NextDaemonGivesNoIndexToAnotherVersion`. A scenario with 800 handles from before a restart did not show that case, whose chance is about 1 in 1,000 per handle.
