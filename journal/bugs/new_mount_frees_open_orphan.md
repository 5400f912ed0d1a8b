# A short-lived mount frees the open orphans of a restarting daemon

**Found by.** Models that reviewed [the grace period](adopter_restart_frees_open_orphan.md). Another model reproduced it.

**Symptom.** `pread` of an fsynced, open file gives `ESTALE` after the restart of its daemon.

**Cause.** A mount that replays the logs before it joins sees no failure in a view. Its unmount ended the wait of the adopted orphans.

**Fix.** Not reached.

**Cost.** None.

**Test.** `known_issues/new_mount_frees_open_orphan.py`.
