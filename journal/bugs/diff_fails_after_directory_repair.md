# snapshot diff failed after the online repair of a directory inode

**Found by** an independent tester, a model.

**Symptom.** It exited with `metadata has type 8, expected type 9`, though both snapshots were readable.

**Cause.** The recreated inode had epoch 0, so it seemed to be part of every snapshot.

**Fix.** It has the current epoch. Since that change has no prune request, the repair first commits [`kLostChangesEntry`](damaged_slot_sector_shortens_diff.md).

**Cost.** Diffs from earlier snapshots compare all files.

**Test.** `tests/scenarios/regressions/damage/diff_fails_after_directory_repair.py`.
