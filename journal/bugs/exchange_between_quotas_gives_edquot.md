# `RENAME_EXCHANGE` between two quotas gave `EDQUOT`

**Found by:** An independent tester, a model.

**Symptom:** The exchange of two files of equal size failed.

**Cause:** Each direction reserved the whole charge of its file.

**Fix:** It reserves only what exceeds the charge of the file that leaves.

**Cost:** None.

**Test:** `tests/scenarios/regressions/space/exchange_between_quotas_gives_edquot.py`.
