# `mkfs --force` destroyed a mounted volume whose superblock it rejected

**Found by** an independent tester of backup and restore, a model.

**Symptom.** With a damaged or newer superblock, or a stale device size, `mkfs --force` fenced the serving nodes and formatted the disk.

**Cause.** Without a superblock or a readable view there was no check for activity.

**Fix.** If the disk has a reservation, `mkfs` then compares the raw view records and heartbeats for 5 s. Their offsets depend only on the
sector size. The repair had such a comparison, and both now share it.

**Cost.** Those 5 s, for a reserved disk without a usable volume.

**Test.** `FormatVolumeTest.RefusesVolumeInUseWithoutItsViewRecordsOrSuperblock` and the scenario `mkfs_destroys_live_volume`.
