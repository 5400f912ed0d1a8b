# The position after an `RWF_APPEND` around a rejoin is wrong (open)

**Found by:** The reviewer of the checkers, a model, in a chaos run.

**Symptom:** The position is above 2^62, although no other node changes the file. The data is at the right offset. In the chaos run,
the call started 1.5 s after the rejoin. Release 1.2.0 passes the scenario.

**Cause:** At the end of its lease, a node [inflates](../../docs/design/open-files.md#inflated-sizes) the size of each open file without an
appender, so that copies do not end early. The [kernel computes the position](append_position.md) of a first `RWF_APPEND` from that
size. Why the size was still inflated after the rejoin was not traced.

**Fix:** None, and none was built. Not inflating files with a writer would bring back their short copies. Open with `O_APPEND`.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/fenced_append_position.py`.
