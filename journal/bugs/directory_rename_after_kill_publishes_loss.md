# The rename of a directory published the lost stores of a dead node

**Found by:** An independent tester, a model.

**Symptom:** A node died with stores to `staging/frame`. The rename of that file gave `EIO`, but that of `staging` succeeded.

**Cause:** Only the losing node [flagged the directories](remote_directory_rename_publishes_loss.md), at its rejoin. No list led to the write intents of a dead node.

**Fix:** The commit of an intent also adds an entry to the node's slot table. It has the kind of an unfinished truncation, which every release adopts and which has no effect on an
intact file, so the format is unchanged. The adopter flags the directories above each such file before it opens the barrier of the pending names. The rename of a directory waits for that barrier.

Flagging at the first writable page had made `mv` read whole trees on a healthy cluster. Now only a failure sets flags.

**Still open:** a rename that needs no lock of the failed node can precede its recovery. It cannot differ from one just before the failure, since it flushes no stores below the directory.
An adopter of release 1.3.0 sets no flag. The entries take at most a sixteenth of the table, and the barrier waits at most 2 s for the flags.

**Cost:** The commits of an intent also change the table and its header (counted). After a failure, each directory above a file with writable pages gives `EIO` for `rename` until `sync FILE`, as
the file does, even if the pages were clean. If that file has several links, later renames also read the directories with the link flag.

**Test:** `regressions/mapping/directory_rename_after_kill_publishes_loss.py`, and `WriteIntentTest.FailureOfTheNodeBlocksTheRenameOfEachDirectoryAboveTheFile`.
