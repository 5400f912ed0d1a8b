# A job exits with 0 when its fenced node is killed during the exit

**Found by:** a tester (a model), in 2 of 85 random jobs under faults.

**Symptom:** The exit of a job waits for its stores on an evicted node. The daemon and its supervisor are killed, the job ends with 0, and other nodes read the old content. Only `rename` gives `EIO`.

**Cause:** The abort of the mount ends the wait, and no process is left to mark the file. Its write intent does not say whether a page was dirty.

**Fix:** For stores to holes and preallocated blocks, [those blocks give `EIO`](../mapped-holes.md). None for overwrites. An exit's status is fixed before it waits, so only the readers can get an error. But the node has no disk path from before the stores, so the disk has the same state
as after an `fsync`, one load and a kill.

**A failed attempt** failed the reads of each file with an abandoned intent. The scenario passed, with `EIO` for both jobs. But that `fsync`, load and kill then gave `EIO` for confirmed data, which breaks P1,
and `lmdb_loses_commits` lost 60 rows. It was undone.

| Not built | Why |
|---|---|
| A marker in `/run`, from which the next mount on that machine marks the file | The job has succeeded by then, and its consumers have read the old content. It would only shorten that time |
| The fenced node sends its dirty files to a member | It needs a new message, and does not cover a node without a network |
| A third process keeps the connection, and so the wait | The end of the service or `umount --force` ends it too, and until then each call on the mount hangs |

**Test:** `regressions/mapping/kill_during_exit_hides_new_output.py`, and for overwrites the expected failure `kill_during_exit_hides_lost_stores.py`.
