# Mounts are detached when their own node and others rename the directories above them

**Found by:** A tester (a model), with random renames on three nodes and no fault.

**Symptom:** A mount below a renamed directory disappears, so later writes go to the covered directory. The scenario showed it in 16 of 20 runs, and in 3 of 3 with 1.3.0.

**Cause:** Not traced. A move waits only briefly beside a local rename of a directory, so the likely causes are the cases that
[remain for an overdue move](overdue_move_detaches_mount.md).

**Fix:** None was attempted, for lack of time.

**Test:** `known_issues/names/concurrent_renames_detach_mount.py`.
