# A lasting create among scratch files shows late in the time of its directory

**Found by:** An independent tester, a model.

**Symptom:** Another node sees the old time after such an `O_RDWR` create has returned, until the first write
or close, or for about 200 ms.

**Cause:** The create cannot be told from that of a scratch file, which bypasses the times lock.

**Fix:** **Still open.** A build that took every create in a shared directory for lasting passed the script.
But 8 nodes in one directory then made 540 to 570 scratch files/s instead of 2,600 to 3,400 (two runs each, on
a busy machine), far below the farm's load, so it was removed. The alternative, not built, is that a reader
asks all members. A permission check sends the same GETATTR as `stat`, so every create would ask them.

**Cost:** None.

**Test:** `known_issues/persistent_create_time_lags.py`.
