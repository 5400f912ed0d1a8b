# A large write just before a freeze changes the frozen volume

**Found by:** a tester (a model), in the fix that pauses background work during a freeze. 1.3.0 has it too.

**Symptom:** After a write of 4 MiB, a node commits 0.3 s after `freeze` has returned, and checkpoints at 1.2 s. `quota list` during a freeze commits too.

**Cause:** From reading only: the maintenance of `SpaceManager` and `QuotaManager::answer_collection()` take no permit of the `BackgroundGate`.

**Fix:** None was attempted.

**Test:** the expected failure of that name; `--quota` shows the second trigger.
