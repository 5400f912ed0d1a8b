# On disk format 1, an O_TMPFILE file cannot be linked after a rejoin

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** On disk format 1, `linkat` of an `O_TMPFILE` file gives `ENOENT` after a rejoin.

**Cause:** After the rejoin, the file's orphan entry belongs to its adopter. Format 2 has a flag in the inode, by which the adopter drops the entry of a file that has got a link. Format 1 has none.

**Fix:** None, and none was built. An adopter of release 1.2.1, to which a volume of format 1 can return, takes a linked orphan for damage and keeps its entry. The file's later removal would add a second one.

**Test:** `tests/scenarios/known_issues/records/format_1_temporary_file_link_gives_enoent.py`, an expected failure.
