# A former owner linked a file after `chown` had returned

**Found by:** The tester of [the same race of `truncate`](former_owner_truncates_after_chown.md), a model, read it in
the source. The model that fixed it reproduced it.

**Symptom:** With `fs.protected_hardlinks`, a link to a file of mode 0600 appeared after another node's `chown` had
returned.

**Cause:** The daemon checked the source before the link had waited for the locks of the directory and the inode.

**Fix:** It checks under the lock of the inode, also for the replacement of a source.

**Cost:** None. The link no longer takes that lock in PR first.

**Test:** `regressions/permissions/former_owner_links_after_chown.py`.
