# An open file keeps the removed directory that it was moved out of

**Found by:** An independent tester of histories, a model.

**Symptom:** Three records stay allocated until the file is closed.

**Cause:** The dentry of the file keeps its old parent, and no notification moves it. The daemon cannot tell
that reference from a working directory.

**Fix:** **Still open.** An attempt scanned `/proc`, and dropped the reference of a removed directory that no
process used. It passed the script, but [freed directories in use](old_parent_freed_in_use.md), and was
undone. Answering for the freed directory from memory was not built; a rejoin or a return to a release would
lose that state.

**Cost:** None.

**Test:** `known_issues/moved_file_keeps_old_parent.py`.
