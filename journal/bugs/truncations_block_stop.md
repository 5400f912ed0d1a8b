# Remote truncations blocked the stop of a node

**Found by:** The reviewer of the late fixes, a model.

**Symptom:** The daemon needed 30 s to exit after `SIGTERM`, and was evicted.

**Cause:** During a stop, each refetch scanned `/proc` for its file. They arrived faster than the scans ended.

**Fix:** The callers that wait for a scan share its result, and later ones try its link first.

**Cost:** None.

**Test:** `tests/scenarios/regressions/sizes/truncations_block_stop.py`.
