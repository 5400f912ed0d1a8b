# A job survived the signal for its lost stores

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** A Rust program, or one that blocks signals, exited with status 0 after `munmap`.

**Cause.** Unlike a fault, a `SIGBUS` that is sent can be blocked, and does not recur after its handler.

**Fix.** Such a process gets `SIGKILL`.

**Cost.** Its handler does not run.

**Test.** `regressions/ignored_sigbus_hides_loss.py`.
