# After an upgrade from 1.1.1, a reader with `RLIMIT_FSIZE` gets short copies

**Found by:** An independent tester of the late corrections, a model.

**Symptom:** Under protocol 1.1, `sendfile` returned 7 of 14 bytes.

**Cause:** An inherited file is not [inflated](old_protocol_short_copy.md) if any of its users has that limit, since an
appender would get `SIGXFSZ`.

**Fix:** Not built. The scan returns one descriptor per process, so it cannot show that all are read-only.

**Cost:** None.

**Test:** `limited_reader_short_copy`, an expected failure.
