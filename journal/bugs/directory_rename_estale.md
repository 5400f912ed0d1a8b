# The rename of a contended directory gave `ESTALE`

**Found by:** An independent tester of histories, a model.

**Symptom:** 3 errors in 183 to 495 renames.

**Cause:** The kernel retries once. `__d_unalias` cannot move a dentry between parents during a rename, and
used that retry up unnoticed. The negative LOOKUP of a target also ended the record of a retry.

**Fix:** The daemon sends the first `ESTALE` itself, and [freezes both parents](rmdir_hides_live_directory.md)
for the retry: 0 errors in 8,952 renames. The new test also found stalls of 27 to 44 s, in which the mover
took its own lookup of a temporary name for a move back. Still open: if several threads of each node keep
exchanging the same two directories, [a few calls get `ESTALE`](directory_exchange_estale.md). Inspecting
every rename of a recently moved directory did not help.

**Cost:** Losers of a race take turns: six threads on one name completed 150 to 200 renames in 3 s, against
100 to 290 with the false successes.

**Test:** `regressions/directory_rename_estale.py`, `contended_renames.py`.
