# Pushed permissions multiply the polls of `/proc` on an overloaded node

**Found by:** a developer (a model), in a profile of `SEED=4108 scripts/chaos-run.sh` on 64 nodes and 32 saturated cores.

**Symptom:** The event loops spent 19% of all CPU samples in reads of `/proc/TID/stat`.

**Cause:** Two feedbacks in `PermissionSynchronizer`. Each pushed change that the kernel could not store at once started another
refresh of the same inode, although the earlier ones were still running. Each refresh inspected its worker thread every millisecond,
for as long as it waited. So the slower a node was, the more it polled.

**Fix:** An inode has one running refresh, and one more follows if any was requested meanwhile. The interval of the polls is a
quarter of the time waited, between 1 and 100 ms.

**Cost:** A job that blocks after a long wait is recognized up to 100 ms later. The reads of `/proc/TID/stat` fell to about 3% of the samples
in the same run.

**Test:** `PermissionRaceTest.OwnersThatArePushedDuringATruncateShareOneRefresh`. The interval has no test.
