# A reused inode number barred unrelated processes

**Found by:** An independent tester, a model.

**Symptom:** New jobs got `EIO` and `SIGBUS` after another node had removed the lock file.

**Cause:** The barrier compared only inode numbers.

**Fix:** It also compares the generation, from `name_to_handle_at`.

**Cost:** By count: one system call per matching descriptor.

**Test:** `tests/scenarios/regressions/locks/reused_inode_denied.py`.
