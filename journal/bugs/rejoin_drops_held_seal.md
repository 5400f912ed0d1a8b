# A rejoin during a freeze left closed files unsealed

**Found by:** A tester (a model), who noticed that [an unreleased fix](commands_change_frozen_volume.md) had weakened the manual.

**Symptom:** A file was closed during a freeze, and its node was evicted and rejoined. The file stayed writable after the thaw.

**Cause:** The held seal was a task of the incarnation.

**Fix:** The daemon keeps the list of held seals, and each new incarnation resumes them once it knows whether the cluster is frozen.
While the node is evicted, another one can open such a file for writing, as after a failure. Its close then seals the file.

**Cost:** None.

**Test:** `regressions/backup/rejoin_drops_held_seal.py`.
