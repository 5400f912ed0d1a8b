# On a slow disk, one recovery takes over 30 s

**Found by:** a tester (a model), on real mounts.

**Symptom:** At a disk latency of 1 s, the read of a killed node's file takes 47 s; 42 s on 1.3.0. It takes 21 s at 500 ms, and 15 s at 300 ms.

**Cause:** A recovery is about 43 disk commands in sequence: two writes for each of five views, the fencing, the reads that find the targets of late writes, and the replay.
Any fixed number of them breaks the bound at some latency. No attempt was made to shorten the sequence.

**Test:** the expected failure `slow_disk_recovery_exceeds_stall_bound`.
