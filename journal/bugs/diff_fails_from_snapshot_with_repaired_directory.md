# snapshot diff fails from a snapshot with a damaged directory

**Found by** an independent tester, a model.

**Symptom.** After the repair of a directory that `OLD` has, the diff exits with `snapshot 0 lacks record 4`, and prints nothing for the healthy directories either.

**Cause.** The repair restores only the live directory. The comparison of all files fails at the first record that `OLD` cannot read.

**Fix.** None. The error now asks for a full backup, and `docs/scrub.md` no longer promises this diff. Treating the directory as replaced was considered, and not built: its old names are unknown,
and the `text` and `rsync` formats must name each removed path. Such a diff would succeed and leave removed files in the backup. It needs the old names from the intact buckets, or a new kind of change.

**Cost.** None.

**Test.** `tests/scenarios/known_issues/repair/diff_fails_from_snapshot_with_repaired_directory.py` is an expected failure.
