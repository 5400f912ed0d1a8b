# `cp -l` of a name that another node kept replacing gave `ENOENT`

**Found by:** An independent tester, a model.

**Symptom:** 79% to 88% of the calls of `linkat` with `AT_SYMLINK_FOLLOW` failed, although the name always existed.

**Cause:** The daemon links the replacement only for a source that is a name, and with that flag it can be a link in
`/proc`.

**Fix:** The flag is accepted if the path ends in the name that the retry has looked up. A source that is a symbolic
link with another name, and `io_uring`, still get the error.

**Cost:** By count: one read of the caller's memory in that race.

**Test:** `regressions/names/following_link_gives_enoent.py`.
