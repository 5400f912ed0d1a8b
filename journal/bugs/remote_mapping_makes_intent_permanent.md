# A mapping on another node made a write intent permanent

**Found by:** An independent tester, a model.

**Symptom:** A node rejoined without having lost anything, and its writer closed the file. Every read still gave `EIO`.

**Cause:** The inode has one field for an intent. The mapping replaced the tag of the absent node by its own, and recorded a loss.

**Fix:** The intent of a mapping is applied only when the record is encoded. If the field is taken, the record shows an unreported loss instead, until the pin
ends. A failure of the mapping node thus still marks the file, also after the first node has withdrawn its intent.

**Cost:** If the daemon of the mapping node crashes in that state, `rename` needs `sync FILE`, although its pages may have been clean.

**Test:** `tests/scenarios/regressions/mapping/remote_mapping_makes_intent_permanent.py`, `WriteIntentTest.LaterMappingDoesNotPreventTheWithdrawal` and
`DeferredWriteTest.WithdrawalKeepsTheLostStoresOfAnotherNode`.
