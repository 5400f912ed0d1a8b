# A file with two damaged blocks left the damage list

**Found by** an independent tester, a model.

**Symptom.** After the overwrite of the first block, the health was `ok`, while the second still gave `EIO`.

**Cause.** A node suppressed all reports of an inode for 10 s, so the entry never got the second key.

**Fix.** It suppresses only the same key, and merges the pending reports of an inode. The log line is still limited by inode.

**Cost.** Up to one update of the list per damaged read, one at a time.

**Test.** `tests/scenarios/regressions/damage/damage_list_drops_damaged_file.py`.
