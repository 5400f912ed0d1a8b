# The scratch file of a dead node gives `EDQUOT`

**Found by:** An independent tester, a model.

**Symptom:** A node died with an open, unlinked file in a limited tree. The repeated job got `EDQUOT` on another node until 28 s after the kill.

**Cause:** An adopted orphan stays allocated and charged for the grace period of 25 s, in which its node can rejoin. A refused call waits only for the delivery of claims.

**Fix:** None. Two were rejected without a build:

| Change | Reason |
|---|---|
| Wait for the grace period | The recovery and the period take nearly all of the 30 s after which a `soft` mount gives `EIO`. Only the adopter knows the accounts of its orphans, so every correct `EDQUOT` would wait too |
| End the period, or the charge | A node that rejoins would lose its open file, or exceed the limit |

**Test:** `tests/scenarios/known_issues/recovery/dead_nodes_scratch_file_gives_edquot.py`, an expected failure.
