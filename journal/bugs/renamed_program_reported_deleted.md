# `/proc` shows the old path of a file that another node has renamed

**Found by:** An independent tester of clients, a model.

**Symptom:** `/proc/PID/exe` has the old path, and `(deleted)` after a lookup of that.

**Cause:** The link is the path of a dentry, and reading it sends no request. `d_splice_alias` moves only
directories, and `fuse_reverse_inval_entry` moves nothing.

**Fix:** **Still open; nothing was built.** Only `vfs_rename` moves the dentry of a file, so a worker would
have to repeat the rename without an effect, before any lookup unhashes the old name. The inode of a file has
no parent, so the renaming node would have to send the new name to each node that has it open. That needs a
new protocol version.

**Cost:** None.

**Test:** `known_issues/renamed_program_reported_deleted.py`.
