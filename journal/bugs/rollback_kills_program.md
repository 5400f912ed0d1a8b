# A rollback kills a running program with preallocated blocks

**Found by:** An independent tester of the late corrections, a model.

**Symptom:** Its next page fault raises `SIGBUS`.

**Cause:** The rollback converts its unwritten blocks, and the [check of running
programs](fenced_program_overwritten.md) takes a new layout for an overwrite.

**Fix:** Not built. Accepting a new layout with the same time and first MiB would admit a real overwrite, which is
worse.

**Cost:** None.

**Test:** `rollback_kills_program`, an expected failure.
