# Another node published lost stores by the rename of a directory

**Found by:** An independent tester, a model.

**Symptom:** After an eviction had lost stores to `staging/frame`, another node renamed `staging`, and a third read the old content.

**Cause:** Only the losing node checked the files below a directory, in its table of names.

**Fix:** When that node records the loss, it also flags each directory above the file. The rename of a flagged directory reads its files, and those of its
flagged subdirectories, and fails if one still has the loss. The flag is never cleared, since that would race with the next loss.

Failing the reads of such a file was rejected: LMDB maps its data through `O_RDWR`, and 1.3.0 has recorded a loss in each such file that was mapped again after
the death of a node.

**Open:** until the node rejoins, only its write intent shows the loss, and no list leads from a directory to the intents. That needs a new kind of entry in the
slot table, and so a new disk format. See `known_issues/data/directory_rename_after_kill_publishes_loss.py`.

Only the last parent leads from a file to a directory, so other hard links are not covered either: `hard_link_directory_rename_publishes_loss.py` beside it.

**Cost:** Each rename of a directory that has ever been above such a file reads the inodes in it (counted). Other renames are unaffected.

**Test:** `tests/scenarios/regressions/mapping/remote_directory_rename_publishes_loss.py` and a case of `WriteIntentTest`.
