# A program without execute bits lost ETXTBSY at a rejoin

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** Another node could open it for writing.

**Cause:** Such a writer asks only if the inode lock has a watcher, and the rejoined node held it in PR without
watching.

**Fix:** That node takes the inode lock in EX once, so each writer needs a new grant, which lists it.

**Cost:** By count: one lock conversion per such program and rejoin.

**Test:** `tests/scenarios/regressions/mapping/rejoin_after_chmod_loses_etxtbsy.py`.
