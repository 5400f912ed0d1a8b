# A growth after a restore adopted stale bitmaps

**Found by** an independent tester of backup and restore, a model.

**Symptom.** A copy from before a growth is restored to the same device, and the volume grows again. After one crash, new files overwrite
fsynced ones.

**Cause.** A copy keeps the volume's identifier, so the sectors beyond it stay valid. The allocator started a bitmap sector at version 0,
and replay preferred the stale sector with its higher version.

**Fix.** The growth [erases the stale sectors](repair_resurrects_discarded_files.md). The allocator also reads the version at home before
it first uses a bitmap sector, which protects a volume that an earlier release has grown. Writing an empty sector instead was rejected:
a cancelled write can land after a later one.

**Cost.** One read for each 2 GB that is allocated for the first time in the life of a volume. The first version read each sector by
itself, so that a `fallocate` of 16 TiB had not finished after 11 minutes.

**Test.** `GrowthTest.ReplayReplacesStaleBitmapsThatAnEarlierReleaseKept` and the scenario `grow_after_restore`.
