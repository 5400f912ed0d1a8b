# On a `soft` mount, an exit with lost stores waited only 30 s

**Found by:** A tester (a model), who reviewed [the wait of an exit](lost_stores_readable_before_rejoin.md).

**Symptom:** A job stored to a mapping and exited with 0, with its descriptor open, while its node had no disk path for 36 s. Other nodes read the old content until the rejoin, and for good if the node failed first.

**Cause:** With a descriptor, only the FLUSH of the exit waits. It timed out like any request, and the exit discarded the error.

**Fix:** That FLUSH ignores the timeout.

**Cost:** Such an exit waits for the rejoin or the unmount, as on a `hard` mount.

**Test:** `regressions/mapping/soft_exit_hides_lost_stores.py`.
