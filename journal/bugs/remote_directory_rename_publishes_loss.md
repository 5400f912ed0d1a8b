# Another node published lost stores by the rename of a directory

**Found by:** An independent tester, a model.

**Symptom:** After an eviction had lost stores to `staging/frame`, another node renamed `staging`, and a third read the old content.

**Cause:** Only the losing node checked the files below a directory, in its table of names.

**Fix:** When that node records the loss, it also flags each directory above the file. The rename of a flagged directory reads its files, and those of its
flagged subdirectories, and fails if one still has the loss. The flag is never cleared, since that would race with the next loss.

Failing the reads of such a file was rejected: LMDB maps its data through `O_RDWR`, and 1.3.0 has recorded a loss in each such file that was mapped again after
the death of a node.

That left two cases. Until the node rejoins, only its write intent shows the loss, and no list leads from a directory to the intents. And only the last parent
leads from a file to a directory. A new kind of entry in the slot table was first thought necessary. Instead, the flag now precedes each state that can become a loss:

| Event | Flagged, with the directories above |
|---|---|
| The first writable page | The last parent of the file |
| A link, or the rename of a file with several links, into another directory | The former last parent |
| The move of a flagged directory, or of a file with writable pages | The new parent |

The walk also refuses an abandoned intent. Failing the reads of a file with such an intent was rejected again: it would deny the data that an earlier `msync` has confirmed.

**Open:** hard links and intents from release 1.3.0 have flagged nothing. A directory that moves while the flags above it are set can leave its new parent without one.

**Cost:** Each rename of a flagged directory locks and reads the inodes in it, which also recalls their writable pages. The first flag of a directory takes a commit.
Each first page and each link into another directory read the inodes of the directories above (counted). A dead node that had only loaded from a writable mapping
now also blocks the rename of those directories, until `sync FILE`.

**Test:** `tests/scenarios/regressions/mapping/remote_directory_rename_publishes_loss.py`, `directory_rename_after_kill_publishes_loss.py`, `hard_link_directory_rename_publishes_loss.py` and cases of `WriteIntentTest`.
