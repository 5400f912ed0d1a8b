# A snapshot from before `--add-checksums` returns damaged data as good (open)

**Found by:** An independent tester, a model.

**Symptom:** The live file gives `EIO`, its version in the snapshot does not, and `missing_protections` is empty.

**Cause:** Adding checksums is a change of the current epoch, so the snapshot keeps the extents without them. The scrub clears the flag in any case.

**Fix:** None, and none was built. Keeping the flag while any snapshot exists would keep it for ever under a schedule. The right rule keeps it while a snapshot is older than the end of the first complete scrub.
That epoch needs a new field in a system file, since each scrub replaces the stored state.

**Cost:** None.

**Test:** `known_issues/repair/snapshot_lacks_added_checksums.py`, an expected failure.
