# A short disk outage made scrub --repair destroy intact names and attributes

**Found by** an independent tester, a model.

**Symptom.** Two blocks failed with `EIO` for 5 s. The scrub renamed 40 files to `#INODE`, and removed extended attributes.

**Cause.** `is_damage()` accepted every `EIO`, since medium errors arrived with the same code.

**Fix.** Only a medium error or a failed verification permits a repair, and each repair reads the structure again under its lock. Any other `EIO` lists the file. A record that the
scan cannot read lists its group, and fails the repair of a directory. Repeating the read instead would never end on a device that reports a bad sector as plain `EIO`.
`fsck` now takes a medium error in metadata for damage instead of stopping.

**Cost.** Such a device gets no repair until the sector is overwritten.

**Test.** `tests/scenarios/regressions/damage/scrub_repairs_transient_read_error.py` and `ScrubTest.ListsButDoesNotRepairWhatFailsWithAnotherError`.
