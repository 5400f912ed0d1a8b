# One rename succeeded on two nodes

**Found by:** Independent testers of histories and of names, both models.

**Symptom:** About 100 of 500 jobs were claimed twice. `RENAME_EXCHANGE` was skipped, and `RENAME_NOREPLACE`
gave a false `EEXIST`.

**Cause:** Another node's rename fell between the two lookups, which both found one inode. `vfs_rename`
returns 0 for that without a request.

**Fix:** A LOOKUP checks whether its thread may hold the inode under another name: from its previous lookup,
or from a name that was cached, or known before a rejoin or handover, within 60 s. Unless the thread's stack
shows another call, or both names are hard links, it gets `ESTALE`. If the retry of a file is overtaken too,
it gets a substitute inode or an absent target, so that the kernel sends the RENAME. A `RENAME_NOREPLACE` is
also retried if its source is gone after the lookup of another target has waited. That part needs root, and
misses a cached source. A first version remembered only the last lookup, which a failed revalidation of the
target overwrote.

Without the stack (no root, or a caller outside the PID namespace), the daemon infers a revalidation from its
table. In a build without the inspection, names that six threads moved back and forth got a false `ESTALE` or
`EEXIST` in up to 1% of the calls. Beside `stat` loops on both names, up to 2 of 130 directory renames still
returned a false success. That needed [another fix](uninspectable_contended_renames.md).

**Cost:** By count: one inspection of `/proc` on a worker and a second, cached lookup, for a LOOKUP that finds
such an inode, or that has waited and directly follows the lookup of an unrelated name. With six threads on
one name, successful renames in 3 s fell from about 540 to 410, partly because the false ones are gone.

**Test:** `regressions/rename_claims_twice.py`, `contended_renames.py`, `RenameRaceTest`.

**In 1.3.0:** The check of `RENAME_NOREPLACE` also runs without a wait, if the target is new to the kernel and its directory may have changed since the
lookup of the source. For 60 s after another node has changed a directory with cached file names, such a rename is retried at its first new name, since the retry
uses no cached name. Meanwhile, each first lookup of a name costs an inspection of `/proc`. Tests: `NoReplaceRaceTest`.

**Expected failure:** `known_issues/names/evicted_noreplace_rename_gives_eexist.py`. The record of outdated names does not cover an eviction between the two lookups.
Retrying each `RENAME_NOREPLACE` across a rejoin would use up the kernel's only retry, on the evidence of its stack, and was not built.
