# A former lock holder stored over the data of the new one

**Found by:** An independent tester, a model.

**Symptom:** After its lock was lost, a job made its read-only shared mapping writable, and stored to a page that another process
had loaded.

**Cause:** The barrier for lost locks took the present protection of a mapping for its capability.

**Fix:** [Such a mapping counts as writable](protected_mapping_loses_stores_silently.md).

**Cost:** A process that has lost a lock is also signaled if it would only have loaded.

**Test:** `regressions/locks/lost_lock_holder_unprotects_mapping.py`.
