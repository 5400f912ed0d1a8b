# A remote append causes `IN_OPEN` and `IN_ACCESS` (open)

**Found by:** A tester (a model), from another tester's lead.

**Symptom:** A watch on a file with stores in a mapping reports an open and a read after another node's append. No program has made those calls. A read-only mapping gave no event.

**Cause:** From reading: the worker opens the file and splices its dirty pages, so that the daemon can [watch them](../mapped-reads.md).

**Fix:** None has been built.

**Test:** `known_issues/names/remote_append_causes_inotify_events.py`, an expected failure.
