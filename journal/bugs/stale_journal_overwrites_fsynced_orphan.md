# An old scratch journal overwrote fsynced data

**Found by:** An independent tester, a model.

**Symptom:** After three evictions of two nodes with the same open, unlinked files, one node's journal replaced data
that the other had fsynced.

**Cause:** An open lock in EX counted as proof that no other node had the file open. The local reclaimer also gets EX
while the other holder has yet to rejoin.

**Fix:** Privacy is recorded at the creation, and ends when the open lock is first lowered
(`ReferenceTable::is_private()`). The reclaimer tests it after its grant instead of before its wait. The downconversion
in `acquire_first()`, which covered one such case, is gone. A journal needs no data version: no other node can get a
first reference to an unlinked file.

**Cost:** One insertion into a hash set per creation. A file that was created before a rejoin or a live upgrade is not
private, so writes to it after its unlink commit.

**Test:** The scenario `stale_journal_overwrites_fsynced_orphan`.
