# A damaged sector of a slot table dropped files from snapshot diff

**Found by** an independent tester, a model.

**Symptom.** The diff succeeded with 74 of 100 changed files.

**Cause.** The sector had their prune requests, and nothing recorded that loss.

**Fix.** The transaction that corrects the table's count adds `kLostChangesEntry`, and the cleaner raises the first complete epoch before it erases that. The table cannot do so itself,
since a system file needs space, which needs the table. This also covers a lost write. A slot without a readable header causes the full comparison too.
A member of release 1.3.0 that adopts the entry only erases it.

**Cost.** Diffs from the snapshots before the damage compare all files. Each diff reads the slot headers once more.

**Test.** `tests/scenarios/regressions/damage/damaged_slot_sector_shortens_diff.py`.
