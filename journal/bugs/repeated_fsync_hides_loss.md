# A repeated `fsync` hid the loss that it had accepted

**Found by:** An independent tester, a model.

**Symptom:** The daemon crashed after it had committed the acceptance. The repeated FSYNC found no mark and returned 0, so no call ever reported the loss.

**Cause:** FSYNC is repeated without a receipt.

**Fix:** Before it ends a loss of deferred writes or of stores, the request is noted in the recovery record, and each repetition fails. A synchronous write or
copy no longer acknowledges any loss.

The first version failed such an FSYNC before it had waited for the scans of `DroppedPageMonitor`, which then reported the loss to the next one too. A loss that
`StoreErrors` lists now fails only the reply.

**Cost:** None.

**Test:** `tests/scenarios/regressions/recovery/repeated_fsync_hides_loss.py`.
