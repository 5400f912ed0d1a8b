# Another node published lost stores by the rename of a directory

**Found by:** An independent tester, a model.

**Symptom:** After an eviction had lost stores to `staging/frame`, another node renamed `staging`, and a third read the old content.

**Cause:** Only the losing node checked the files below a directory, in its table of names.

**Fix:** When that node records the loss, it also flags each directory above the file. The rename of a flagged directory reads its files, and those of its
flagged subdirectories, and fails if one still has the loss. The flag is never cleared, since that would race with the next loss.

Failing the reads of such a file was rejected: LMDB maps its data through `O_RDWR`, and 1.3.0 has recorded a loss in each such file that was mapped again after
the death of a node.

**Hard links:** only the last parent leads from a file to a directory. So a link into another directory, or the rename of a file with several links, sets a second
flag above the former last parent. The move of a flagged directory flags the new parent.

**A regression:** at first both flags were one, which the first writable page also set, so that the walk found the intent of a dead node. A tester (a model) then
measured 31 s for the rename of 300,000 files on a healthy cluster, during which each other rename between directories of that node waited. Now the link flag counts only
once the root shows that a file with several links has lost stores. The flag of the first page (4863bd9b) is removed: no record tells whether a dead node had an
intent, and a walk after any failure of a node would have kept the stall on each real cluster.

The conversion to format 2 reads each directory, and now sets the link flag where a file has another last parent. That takes one commit per such directory.

The intents of a dead node have [a fix of their own](directory_rename_after_kill_publishes_loss.md).

**Open:** Hard links that release 1.3.0 has made or converted
have flagged nothing, and only a walk of the whole volume would find them. A directory that moves while the flags above it are set can leave its new parent without one.

**Cost:** Each rename of a directory with the loss flag locks and reads the inodes in it, about 0.1 ms each. After one loss in a file with several links, that holds
permanently for each directory with the link flag. The first flag of a directory takes a commit. Each link into another directory reads the inodes of the directories above (counted).

**Test:** `tests/scenarios/regressions/mapping/remote_directory_rename_publishes_loss.py`, `hard_link_directory_rename_publishes_loss.py`, `directory_rename_reads_whole_tree.py` and
`WriteIntentTest`. For format 1: `converted_link_directory_rename_publishes_loss.py`. Expected failure: `known_issues/data/old_link_directory_rename_publishes_loss.py`.
