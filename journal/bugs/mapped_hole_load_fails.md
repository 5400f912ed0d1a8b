# A load from a hole fails on a full volume (open)

**Found by:** A model that read the documented limits.

**Symptom:** On a full volume, a load from a hole of a writable mapping raises `SIGBUS`, and `sendfile` of that hole gives `ENOSPC`.

**Cause:** The fault reserves a block for the page, since the first store to a cached page sends no request.

**Fix:** None. The READ is the last request before a store, and equals that of a load. Serving the page without its block would accept stores that no write-back can keep, which turns this error into a loss.
A file that no process maps [gets its pages](sendfile_enospc.md).

**Test:** `known_issues/kernel/mapped_hole_load_fails.py`, an expected failure.
