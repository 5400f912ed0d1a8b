# A job exits with 0 when its fenced node is killed during the exit

**Found by:** a tester (a model), in 2 of 85 random jobs under faults.

**Symptom:** The exit of a job waits for its stores on an evicted node. The daemon and its supervisor are killed, the job ends with 0, and other nodes read the old content. Only `rename` gives `EIO`.

**Cause:** The abort of the mount ends the wait, and no process is left to mark the file. Its write intent does not say whether a page was dirty.

**Fix:** None was built. Failing the reads of every file with an abandoned intent would [deny confirmed data](lost_stores_readable_before_rejoin.md).

**Test:** the expected failure of that name.
