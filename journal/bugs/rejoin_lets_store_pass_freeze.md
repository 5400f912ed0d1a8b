# A store passes a freeze after a lease expiry

**Found by:** An independent tester, a model.

**Symptom:** After a pause of the disk or the node for 12 to 14 s, a held store and its `msync` succeed during the freeze, and so
does `thaw`. 1.3.0 held no store at all.

**Cause:** The job's stack showed that its READ was answered at the renewal of the lease. No node had rejoined. The rest is from reading: the expiry inflates the kernel's size of each open file,
and the renewal lowers it under a `ReplyPin`. For that the kernel locks the file's pages, so a pin releases the READs that a freeze holds.

**Fix:** `thaw` fails if a node has received any write-back since it reported its freeze. That covers every way in which a store can pass. A freeze repeats its flush until none has arrived meanwhile.

The store itself still passes. An error for the READ can end the job with `SIGBUS`, and holding the READ or the write-back would block the lowering, and with it each `stat` and `read` of the file, until the thaw.

**Cost:** A backup fails in this case even if it has copied the disk in one instant.

**Test:** `regressions/backup/rejoin_lets_store_pass_freeze.py`.

**Expected failure:** `known_issues/data/store_changes_frozen_volume.py`.
