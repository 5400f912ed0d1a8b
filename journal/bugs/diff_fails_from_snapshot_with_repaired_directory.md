# snapshot diff fails from a snapshot with a damaged directory

**Found by** an independent tester, a model.

**Symptom.** After the repair of a directory that `OLD` has, the diff exits with `snapshot 0 lacks record 4`, and prints nothing for the healthy directories either.

**Cause.** The repair restores only the live directory. The comparison of all files fails at the first record that `OLD` cannot read.

**Fix.** The comparison of all files treats each inode that `OLD` cannot read as replaced, and prints a notice. The old names below such a directory are unknown, so a backup must remove its whole copy first.
The restic recipe does that, and the rsync recipe through [`--obsolete-list`](rsync_keeps_split_symlink_joined.md). Without that option, `--format rsync` still fails, since removed files would stay in the copy.
So does a diff from a snapshot whose root directory is damaged.

**Cost.** The increment has the whole tree of the directory.

**Test.** `tests/scenarios/regressions/damage/diff_fails_from_snapshot_with_repaired_directory.py`, `increment_follows_directory_repair.py`, and
`RandomSnapshotDiffTest.PlanIncludesTheEffectsOfDamageAndItsRepair`, of which seeds 1 to 300 pass.
