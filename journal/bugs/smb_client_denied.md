# An O_PATH descriptor barred a new process

**Found by:** An independent tester, a model.

**Symptom:** A new SMB client could write nothing after it had read a formerly locked file.

**Cause:** `O_PATH` sends no OPEN, so that descriptor looked older than the loss.

**Fix:** The barrier skips `O_PATH` descriptors, which hold no lock.

**Cost:** By count: one read in `/proc` per matching descriptor.

**Test:** `tests/scenarios/regressions/locks/smb_client_denied.py`.
