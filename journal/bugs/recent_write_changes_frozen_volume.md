# Deferred accounting changed a frozen volume

**Found by:** A tester, a model.

**Symptom:** The disk changed during a freeze that followed a large write, and during a `quota list`.

**Cause:** The maintenance of the space pools runs some time after the write. A node also merges its usage into the quota table only periodically, or when another node collects it.

**Fix:** Once the background changes are suspended, a freezing node merges its usage, and the maintenance of its pools pauses ([a first version](large_removal_fails_freeze.md) emptied them). It prefetches no quota grant until the thaw.
A permit of the `BackgroundGate` for both was rejected: the running calls of other nodes, for which the freeze waits, can need a merge or a return.

**Cost:** A freeze waits for the merge. Nothing changes outside a freeze.

**Test:** `regressions/backup/recent_write_changes_frozen_volume.py` and `quota_list_changes_frozen_volume.py`.
