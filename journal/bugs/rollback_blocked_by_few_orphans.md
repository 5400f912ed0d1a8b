# A few orphans kept the slot table extended

**Found by.** An independent tester, a model.

**Symptom.** `upgrade rollback` was refused with 10 open orphans, after a peak of 70,000.

**Cause.** Only empty extensions were removed, and no entry ever moved.

**Fix.** `SlotTable` moves the entries of an unneeded extension into the base table, in the transaction that removes it.
It maps the former positions, so their owners need not know.

**Cost.** One map entry per moved entry.

**Test.** The scenario and `SlotTableTest.ShrinksAndGrowsAgainAroundTheRemainingOrphans`.
