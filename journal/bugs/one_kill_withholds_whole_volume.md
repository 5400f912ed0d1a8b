# One kill withheld nearly a whole volume

**Found by:** An independent tester, a model.

**Symptom:** A node freed 860 blocks that were 1 MiB apart, and was killed. 847 of 905 free MiB gave `ENOSPC` for an
hour.

**Cause:** From a quarter of the list's capacity on, gaps of up to 1 MiB were withheld, and with them every gap that
tied with the threshold.

**Fix:** Gaps are withheld only once the list is full, and only as many as necessary. Freed blocks beyond 512 ranges
bypass the pool, so that one node's frees cannot fill the list.

**Cost:** A view can list four times as many withheld ranges before it joins any.

**Test:** The scenario, and `QuarantineTransitionTest.NoGapIsWithheldWhileTheViewHasRoom`.
