# Many large readers beside a writer stalled, and got torn data

**Found by:** a tester (a model), in the fix of [split calls](large_write_is_not_atomic.md). No release has the stall.

**Symptom:** With 140 readers of 4 MiB and one writer on a node, calls took 7 to 9 s, and hundreds of reads were torn.

**Cause:** First parts that waited for the inode lock filled the window of `RequestThrottle`. The later parts of the lock's holder queued behind them,
until the holder lost the lock at its timeout.

**Fix:** A part whose call has the lock bypasses the throttle. The longest call takes 0.3 to 0.5 s.

**Cost:** A split call takes its turn only with its first part, so it gets more of the bandwidth than its share.

**Test:** `regressions/sizes/many_large_readers_stall.py`.
