# `link` of a name that keeps being replaced gives `ENOENT` during live upgrades

**Found by:** An independent tester, a model.

**Symptom:** With 7 upgrades per second, 9% to 45% of the calls fail, about one for every two upgrades.

**Cause:** `may_linkat` checks the permissions of the source. Around a handover, a LOOKUP gives no attribute timeout, so
that check sends a GETATTR. If the file has been replaced by then, the reply has the link count 0, and `vfs_link`
refuses the call without a request. A trace showed 30 such replies for 29 failures, and no LINK that failed.

**Fix:** None yet. Two attempts rested on wrong guesses, and did not end the failures: a drain that waits for the
retries of LINK, and the postponement of inherited names in `NameInvalidator`.

A fix must report another link count to that GETATTR than to `fstat`, which needs the caller's system call. Attribute
timeouts of 0 would widen this race to every call.

**Cost:** None.

**Test:** `known_issues/names/replaced_name_link_gives_enoent.py`.
