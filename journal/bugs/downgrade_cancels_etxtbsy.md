# A job that has seen a return to 1.1.1 ends ETXTBSY for a newer one (open)

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** After the exit of the older job, another node can open the running program for writing.

**Cause:** Handover format 1 drops the descriptor counts, but the close of such a descriptor still lowers them.

**Fix:** None, and none was tried. The successor would have to record the first handle number that it counts. If the
file is overwritten, the newer job [gets `SIGBUS`](fenced_program_overwritten.md).

**Cost:** None.

**Test:** `tests/scenarios/known_issues/downgrade_cancels_etxtbsy.py`.
