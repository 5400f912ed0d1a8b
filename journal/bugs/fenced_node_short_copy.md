# Copies on a fenced node ended at the old size

**Found by:** An independent tester, a model.

**Symptom:** `sendfile` reported the end of a file before another node's fsynced append.

**Cause:** The kernel compares the offset with its cached size and sends no request.

**Fix:** At the end of its lease, the daemon raises the size of each file that is open only for reading to 2^62,
and lowers it afterward. A file [with an appender](fenced_writer_short_copy.md) keeps its size, since an append would get that position
or `SIGXFSZ`. So does each file while the daemon is stopped or dead: it would not know of a STORE of the
supervisor, and would execute an `RWF_APPEND` at that offset. Neither was tried.

**Cost:** By count: one STORE and one refetch per such file and lapse. Meanwhile `statx` with `AT_STATX_DONT_SYNC`
shows that size.

**Test:** `tests/scenarios/regressions/sizes/fenced_node_short_copy.py`. `known_issues/fenced_appender_short_copy.py` shows
the rest. `OpenFileTest.RejoinedNodeHasTheSizesBeforeItServes` now accepts a larger cached size until its
`sendfile`, whose result must be exact.
