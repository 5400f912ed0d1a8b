# `fsck` did not name the snapshots that lose a directory

**Found by:** A developer, a model, by reading.

**Symptom:** The message about a recreated directory named no snapshot, and also appeared for a new `/lost+found`.

**Cause:** The repair printed it for every new inode.

**Fix:** It omits the directory that it has created, and names all snapshots. The lost inode had the only link to its copies, so nothing tells which of them have it.

**Cost:** None.

**Test:** `regressions/damage/fsck_names_snapshots_of_lost_directory.py`, which fails on release 1.3.0.
