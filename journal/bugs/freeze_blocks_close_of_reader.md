# A freeze held the `close` of a reader

**Found by:** An independent tester, a model.

**Symptom:** `cat` hung until the thaw on a file that its node was writing in a `seal --on-close` directory. No release had this
bug.

**Cause:** a6e02071 held each FLUSH of a file that a later RELEASE might seal.

**Fix:** That part is undone, so [a close seals during a freeze](commands_change_frozen_volume.md) again, which harms no copy from
one instant.

**Cost:** None.

**Test:** `regressions/backup/freeze_blocks_close_of_reader.py`.
