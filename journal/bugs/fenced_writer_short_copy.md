# Copies on a fenced node with a writable descriptor ended at the old size

**Found by:** An independent tester, a model.

**Symptom:** `sendfile` reported the end of a file before another node's fsynced append.

**Cause:** [fenced_node_short_copy](fenced_node_short_copy.md) spared every file with a writable descriptor.

**Fix:** Only files with an appender are spared. That case stays open: `filemap_splice_read` and
`generic_write_checks_count` read the same size without a request. Inflating it would give each append during any disk
pause a position above 2^62, also on a file that no other node uses. A stopped daemon still inflates nothing.

**Cost:** By count: one STORE and one refetch per such file and lapse.

**Test:** `tests/scenarios/regressions/sizes/fenced_writer_short_copy.py`. `known_issues/fenced_appender_short_copy.py` shows
the rest.
