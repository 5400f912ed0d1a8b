# A short-lived mount frees the open orphans of a restarting daemon

**Found by.** Models that reviewed [the grace period](adopter_restart_frees_open_orphan.md). Another model reproduced it.

**Symptom.** `pread` of an fsynced, open file gives `ESTALE` after the restart of its daemon.

**Cause.** A mount that replays the logs before it joins sees no failure in a view. Its unmount ended the wait of the adopted orphans.

**Fix.** The unmount waits for that period, as it does after a failure that it has seen. A lack of space on such a mount still ends it.

**Cost.** An unmount in the first 25 s of a mount that has adopted orphans waits for the rest of them.

**Test.** `regressions/new_mount_frees_open_orphan.py`.
