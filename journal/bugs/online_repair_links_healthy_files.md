# An online repair added links to healthy files

**Found by** an independent tester, a model, in the first version of an earlier fix.

**Symptom.** Hard links that were renamed during the repair of another directory got a name in `lost+found`, and a third link.

**Cause.** The [count](online_repair_loses_once_linked_file.md) misses a name that moves, and the check under locks accepted a found name only for a single link.

**Fix.** An inode that has changed since the scan gets no name if it has one. Counting again was rejected: it never ends for a file that keeps moving.

That [left a file without any name](online_repair_leaves_file_nameless.md), so the repair now counts up to three times.

**Cost.** Such a file that really has lost one of its links keeps too high a link count until the next repair. The count holds 8 more bytes per inode.

**Test.** `tests/scenarios/regressions/damage/online_repair_links_healthy_files.py` and `ConcurrentRepairTest`.
