# A gateway leaked memory for each file that it created

**Found by:** An independent tester, a model.

**Symptom:** About 350 bytes per file.

**Cause:** `record_creation` got the persistent node ID instead of the `KernelInodeId`, so its entry was never
erased.

**Fix:** It gets the inode of the reply.

**Cost:** None.

**Test:** `tests/scenarios/regressions/space/export_memory_leak.py`.
