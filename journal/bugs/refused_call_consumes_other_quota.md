# A call that one quota refused made another give `EDQUOT`

**Found by:** An independent tester, a model.

**Symptom:** A third of the writes of a user below the limit failed beside a job that kept retrying in a full tree.

**Cause:** The refused call kept its reservation of the user's account while it recalled the grants of the project, and a merge counts reservations as used.

**Fix:** A call releases its reservations before each wait. After 8 successful waits it keeps them, so that recalls cannot starve it.

**Cost:** None if the grants suffice (by count).

**Test:** `tests/scenarios/regressions/space/refused_call_consumes_other_quota.py`.
