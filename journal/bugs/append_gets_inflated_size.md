# An append started at the inflated size after a rejoin

**Found by:** The second reviewer of the FUSE fixes, a model.

**Symptom:** The position after the first append was above 2^62, and the next `write` failed with `EFBIG`. A
regression of [fenced_node_short_copy](fenced_node_short_copy.md).

**Cause:** The OPEN waited for one update, which counts as complete if its refetch yields to a later one.

**Fix:** An OPEN for writing waits until the size is no longer inflated. It still does not wait while the session
drains, or if the daemon cannot reach the file through the mount.

**Cost:** That OPEN polls every 5 ms.

**Test:** `tests/scenarios/regressions/sizes/append_gets_inflated_size.py`.
