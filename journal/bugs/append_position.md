# The position after a contended append is wrong (open)

**Found by:** An independent tester, a model.

**Symptom:** About 1,750 of 2,000 positions were wrong while four nodes appended.

**Cause:** `generic_write_checks` takes the offset from the cached size before any request. `fuse_direct_io` adds
the written size to it, and the reply has no offset.

**Fix:** None. The daemon could only fail each append whose offset is outdated, which would refuse most writes to a
shared log. The data is at the right offset. Programs that need the position can append under a file lock, from protocol 1.2 on.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/append_position.py`.
