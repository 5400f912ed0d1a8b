# A fencing duplicated part of a large append

**Found by:** An independent tester, a model.

**Symptom:** Every call succeeded, and the file had 1 MiB too much.

**Cause:** A part of the call was committed, but got `EIO` for its unknown outcome. `fuse_direct_io` drops
that error after an earlier part, so the program appended the rest again.

**Fix:** `FailedAppends` fails each `write`, `fsync` and `close` of that description and process, until a
`write` of the same thread has failed. The record survives a crash and a handover to 1.2.1. Failing all
descriptors of the file was rejected, because that would end its readers. A split `RWF_APPEND` from io_uring
or an untraced caller needed [another fix](flagged_append_duplicated.md).

**Cost:** By count: one read in `/proc` per failed write. An append that has already returned `EIO` gets it
once more, unless it was a `write` or `pwrite` of one request.

**Test:** `tests/scenarios/regressions/sizes/large_append_duplicated.py` and `append_across_daemon_crash.py`.
