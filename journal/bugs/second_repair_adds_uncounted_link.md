# An online repair gave a file in lost+found a second, uncounted name

**Found by** an independent tester, a model.

**Symptom.** Removing that name freed the file, and its name in `/lost+found` gave `EIO`.

**Cause.** The offline repair moved files without changing their last parent, on which the online repair relied.

**Fix.** The offline repair sets the last parent of a file that it moves, and marks a removed link where it corrects a link count. For the volumes that release 1.3.0 has repaired,
[the count of names](online_repair_loses_once_linked_file.md) shows that the file lacks no name.

**Cost.** The offline repair writes each file that it moves.

**Test.** `tests/scenarios/regressions/damage/second_repair_adds_uncounted_link.py` and `OnlineRepairTest.WrongLastParentAddsNoName`.
