# The rename of an untraced caller returned 0 without an effect

**Found by:** The model that fixed [double renames](rename_claims_twice.md).

**Symptom:** Beside `stat` loops on both names, 5 of 6 runs of 3 s had a false success. Contended renames also
give a false `ESTALE` or `EEXIST`.

**Cause:** All callers outside the PID namespace have the thread identifier 0. A lookup by one of them
recorded that none held the old name, so both lookups of a running rename could find one inode.

**Fix:** A rename holds the locks of both parents during its lookups. For thread 0, an old name now counts as
held until a lookup by a worker has passed the lock of its parent (`probe_parent_locks`). While that waits,
the caller gets `ESTALE` or a substitute. The probe alone changed nothing, because `record_lookup` also
cleared the record. If the daemon cannot open the parent, it still guesses.

**Still open:** about 1% of such contended renames of files, and 2% of directories, give `ESTALE` or `EEXIST`,
and rarely a `stat` beside them. A LOOKUP has neither the flags of the rename nor a mark of the retry, so the
daemon cannot choose between an absent target and a substitute.

**Cost:** By count: one OPENDIR and one LOOKUP on a worker at the first untraced lookup of a moved inode,
which saves the kernel retry; at least 3 ms if the parent is locked. In the test, `ESTALE` for directories
rose from 0 to 2 per 3 s to 6 to 13.

**Test:** `regressions/uninspectable_rename_has_no_effect.py`; `known_issues/uninspectable_contended_renames.py` for the
errors.

**In 1.3.0:** Without access to the parent, the daemon passes its lock with a notification instead of guessing. The errors are a [limit](../../docs/limits.md#names-and-locks).

The slower jobs of the worker process exposed another false success, 14 times in 40 runs of 3 s. A trace showed the order: the rename's first lookup moves the dentry back,
the earlier revalidation of a directory move then gives the table the new name, and the rename's second lookup passes as a revalidation. The target of a running move
no longer counts as cached: 0 times in 80 runs. The first guess, an overtaken `stat`, is closed too, but did not change the rate. Nor did a test of `may_have_moved_back`, which is reset too early.
