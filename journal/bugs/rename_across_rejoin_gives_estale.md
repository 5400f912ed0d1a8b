# A rename gave `ESTALE` across a second rejoin

**Found by:** An independent tester, a model.

**Symptom:** About 30 renames of files that nobody else used failed in a run with three evictions.

**Cause:** After a rejoin every known name counts as shared, so a rename can spend the kernel's only retry on an
outdated one. The next rejoin discarded the record that the thread does not hold that name, and the retry got `ESTALE`
again.

**Fix:** `ResolvedNames` keeps its state across a rejoin, as across a live upgrade. A crash of the daemon still loses
it.

**Cost:** One copy of that state for each rejoin.

**Test:** `regressions/names/rename_across_rejoin_gives_estale.py`.
