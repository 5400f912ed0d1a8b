# A few kills withheld gigabytes between freed blocks

**Found by:** An independent tester, a model.

**Symptom:** After 8 kills of a node that had freed 500 scattered blocks each time, 11 GiB of an empty volume of 64 GiB gave `ENOSPC`.

**Cause:** Each pool could have 512 ranges, whatever room remained in the view. From the fourth failure on, the view withheld the gaps between them.

**Fix:** A freed range that is far from the node's last claim enters the pool only while that has fewer ranges than a third of the remaining room. A limit for all ranges was rejected:
after a dozen failures, every scratch file would pass through its group. Gaps are still withheld if more than three such nodes fail at once, or if the claims themselves are scattered.

**Cost:** After several failures, scattered blocks return to their groups before their reuse. Without a failure, 625 scratch files/s on 8 nodes took 4.62 disk commands each, and 4.64 before (one run each).

**Test:** The scenario `kills_withhold_gaps`.
