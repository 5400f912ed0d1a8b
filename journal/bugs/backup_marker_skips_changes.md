# A backup that ended right after its snapshot made later ones omit changes

**Found by:** A tester, a model, in [the fix that added the marker](backup_omits_scrubbed_file.md).

**Symptom:** The commands of the manual were killed after `snapshot create`. The next run succeeded, and no run ever copied the changes before the killed one.

**Cause:** The marker of an earlier run remained, and did not name the snapshot that the copy equals. The commands for rsync and restic also shared it.

**Fix:** Each tool has its own marker, which names the copied snapshot. A run reads and removes it before anything else, since names such as `monday` recur, and makes an increment only from that snapshot.

**Cost:** A run that fails to create its snapshot makes the next backup a full one.

**Test:** `regressions/backup/backup_marker_skips_changes.py`.
