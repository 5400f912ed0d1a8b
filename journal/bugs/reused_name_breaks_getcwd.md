# A directory that took a removed name lost its mounts

**Found by:** An independent tester of the core, a model.

**Symptom:** Within 3 rounds, `getcwd` gave `ENOENT` and a mount was detached after `mv staging output`, if
another node had removed `output` about 3 ms earlier.

**Cause:** The `FUSE_NOTIFY_DELETE` for the old inode waited for the lock of the parent, which the rename
held. `fuse_reverse_inval_entry` calls `d_invalidate` before it compares the inode.

**Fix:** `NameInvalidator` first prunes the inode, which needs no name. If it stays, a worker looks the name
up twice, with a `LookupOverride`: the first reply stores the link count, so that watches end, and the second
fails the revalidation of that very dentry. If the name has another inode by then, both get `EINTR`, which
changes nothing. Refusing the rename while a notification waits was not built, since it uses up the only retry
of the kernel.

The notification remains for names in a removed directory, which nothing can reuse, and for a parent that the
daemon cannot open, as without root and search permission. There the race remains (`known_issues/names/restricted_daemon_reused_name_breaks_getcwd.py`).

**Cost:** By count: the name of a removed file that is in use goes 5 ms later, and costs one OPENDIR, three
local LOOKUPs and one read of its inode. Before Linux 6.18 that holds for idle files too. A local `unlink`
costs nothing.

**Test:** `regressions/reused_name_breaks_getcwd.py`.
