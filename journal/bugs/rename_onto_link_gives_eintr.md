# A rename onto a hard link gives `EINTR`

**Found by:** An independent tester, a model.

**Symptom:** It does so without a signal, if any mountpoint has the name of that link.

**Cause:** The daemon refuses the revalidation, to keep a possible mount on its dentry.

**Fix:** None yet.

**Cost:** None.

**Test:** `known_issues/names/rename_onto_link_gives_eintr.py`.
