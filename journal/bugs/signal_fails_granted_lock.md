# A handled signal failed a lock call that had taken effect

**Found by:** An independent tester, a model.

**Symptom:** `flock` returned `EIO`, and the lock was held.

**Cause:** The call waited for the lease after it had set the lock, and an INTERRUPT then failed it.

**Fix:** A call waits for the lease first. Once it has changed a lock, only a fatal signal ends it.

**Cost:** If the lease lapses in between, the handler runs only after the call.

**Test:** `tests/scenarios/regressions/locks/signal_fails_granted_lock.py`.
