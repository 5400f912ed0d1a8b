# Copies end early on a fenced node that appends to the file

**Found by:** The model that fixed [fenced_writer_short_copy](fenced_writer_short_copy.md).

**Symptom:** `sendfile` reports the end of the file before another node's fsynced append.

**Cause:** The kernel uses its cached size without a request, and the daemon does not inflate that of a file with an appender.

**Fix:** None was built. `filemap_splice_read` and `generic_write_checks_count` read the same size, so inflating it would give each
append during any disk pause a position above 2^62.

**Cost:** None.

**Test:** `known_issues/fenced_appender_short_copy.py`, an expected failure.
