# A clean stop zeroed another node's records

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** 5 damaged rounds in 44 stops.

**Cause:** Inferred: that of [lazy_unmount_zeroes_remote_appends](lazy_unmount_zeroes_remote_appends.md), since
refetches scan `/proc` during a stop too.

**Fix:** The same.

**Cost:** None further.

**Test:** `tests/scenarios/regressions/sizes/stop_zeroes_remote_appends.py`.
