# A rejoined node stalled the writers of its open files for four minutes

**Found by:** `SEED=999 DURATION_S=600 scripts/chaos-run.sh` on `936e50c`, with 64 nodes on 32 otherwise idle cores and `PROFILE=none`.

**Symptom:** Calls of healthy nodes took up to 235 s. Most ended when a node that had rejoined five minutes earlier was evicted without a fault. Its lease had lapsed about every 3 s.
The farm completed 42% of its scratch files. The 4.1 million recorded calls had no wrong answer.

**Cause:** We first took this for the saturated CPUs. A profile of another node that had rejoined showed two faults. That they also blocked the evicted node is inferred.

- The daemon counts a file as open until it has read the RELEASE, but the kernel can have evicted the inode by then. Its handle then failed, and the worker scanned all descriptors of the machine,
  one file at a time. In a run on 20 nodes, that took 1 to 5 s for each. Size updates waited behind those jobs.
- A sender repeats an unanswered size update every 250 ms. Each repetition started another waiter, and woke all earlier ones.

**Fix:** `ESTALE` for a handle proves that the file is closed, so no scan follows. A node ignores the repetitions of a request that it is still answering.
A node with an overdue size update is now [evicted](../../docs/design/slow-nodes.md#stuck-nodes) even if it is busy.

A lighter run of 64 nodes then passed beside other work: seed 4108 for 360 s, with `RATE=500 SCALE=0.1 HISTORY_INTERVAL=1s`, 32 rounds, and at most 21 s on the nodes without an outage.
It has not run without the fix.

**Cost:** None.

**Test:** `OpenFileTest.SlowWatcherHandlesARepeatedUpdateOnce` and `SizeChangeTest.WorkerScansNoDescriptorsForAnEvictedInode`.
