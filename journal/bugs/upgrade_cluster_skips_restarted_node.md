# `upgrade cluster` skipped a node whose daemon had crashed

**Found by:** An independent tester, a model.

**Symptom:** It printed `already runs` and succeeded, and the node kept the old binary.

**Cause:** A restarted daemon is a fork of the supervisor, which an upgrade executes through /proc. Its start path was therefore the resolved old file.

**Fix:** The start path is part of the description in the recovery memory. Since a daemon of 1.3.0 still has the bug, the command also fails if the members end on different releases.

**Cost:** None.

**Test:** `tests/scenarios/regressions/upgrade/upgrade_cluster_skips_restarted_node.py`.
