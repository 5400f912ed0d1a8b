# Without -o export, a file handle gives ESTALE

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** Without `-o export`, a handle gives `ESTALE` once the kernel has dropped its inode.

**Cause:** The kernel then resolves only the handles of inodes that it has cached.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/handle_without_export_gives_estale.py`, an expected failure.
