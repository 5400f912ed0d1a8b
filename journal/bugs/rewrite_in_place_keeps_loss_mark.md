# A job overwrote a marked file and learned nothing of the mark

**Found by:** An independent tester, a model.

**Symptom:** A job repeated without `O_TRUNC` succeeded, but every read gave `EIO`. A write with `O_SYNC` took effect and failed, so each retry of an append
added a duplicate.

**Cause:** Only a truncation and `sync FILE` end the mark, and `close` reported only the losses of its own node. A synchronous write ended with the checks of
`fsync`.

**Fix:** The `close` of a descriptor that has written above the lost offset fails, unless it appends. A synchronous write there fails before it has an effect. A
write server refuses a marked file, since a request does not show that flag.

The first attempt ended the mark once the committed size was overwritten. That [hid a loss](header_patch_ends_loss_mark.md), so such a job gets an error instead
of success.

**Cost:** Writes to a marked file are not forwarded. An `open` for writing looks at the cached inode once more.

**Test:** `tests/scenarios/regressions/recovery/rewrite_in_place_keeps_loss_mark.py` and two cases of `DeferredWriteTest`.
