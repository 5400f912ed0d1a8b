# A file that was overwritten completely kept its mark

**Found by:** An independent tester, a model.

**Symptom:** A job repeated without `O_TRUNC` succeeded, but every read gave `EIO`. A write with `O_SYNC` took effect and failed, so each retry of an append
added a duplicate.

**Cause:** Only a truncation and `sync FILE` changed the lost offset. A synchronous write ended with the checks of `fsync`.

**Fix:** A write across the offset advances it, also over the earlier writes that the node remembers, and ends the mark at the end of the file. An append never does. A synchronous write above the offset fails
before it has an effect, and any other succeeds. A write server refuses a marked file, since a request does not show that flag.

**Cost:** Writes to a marked file are not forwarded.

**Test:** `tests/scenarios/regressions/recovery/rewrite_in_place_keeps_loss_mark.py` and two cases of `DeferredWriteTest`.
