# A live directory was empty on one node

**Found by:** Independent testers of histories and of names, both models.

**Symptom:** After a race of `rmdir` or `rename` with another node's rotation, the rotated directory listed as
empty on one node, in about 10 of 80 rounds.

**Cause:** RMDIR and RENAME carry only names. The kernel applies their success to the inodes of its earlier
lookups, and set `S_DEAD` on the live directory.

**Fix:** `ResolvedNames` lists the directories that the calling thread may hold under each name, and the
change compares them under its locks. The table alone is not enough, since other threads' lookups change it
during the call. A mismatch with a directory that still has a link gives `ESTALE`. The node first takes the
subdirectory locks of both parents in EX, and keeps them until the kernel's only retry ends, or for 1 s. Local
calls share them. Other files are still changed by name: that result is linearizable, and needs no retry. The
kernel can then lower the cached link count of the wrong file, which the [next lookup
repairs](link_of_existing_file_enoent.md), and end its inotify watches.

**Cost:** None without a race. Otherwise a repeated path walk and up to two lock round trips, during which
other nodes rename no subdirectory there.

**Test:** `regressions/rmdir_hides_live_directory.py`, `RenameRaceTest`.
