# A smaller log window let late writes of 1.3.0 undo fsynced renames

**Found by:** A tester (a model), who reviewed the [fix for small volumes](kills_exhaust_small_converted_volume.md). No release had this bug.

**Symptom:** On a converted volume of 1 GiB, a node of 1.3.0 died with 12 KiB of log entries in flight. The next mount in its slot fsynced 83 renames, the late writes
arrived, and that mount was killed. The replay dropped 11 of them without an error.

**Cause:** The window bounds what a node has in flight, and also what its successor redirects. Commit 866f4d34 shrank it from 32 to 4 KiB without a version.

**Fix:** The window is again that of 1.3.0, so either release can follow the other. Not built: a mark in the log header for writers with the small window, which is a change of the format.

**Cost:** Each mount in a failed node's slot again takes up to 64 KiB of spare space on that volume, so `kills_exhaust_small_converted_volume` is an expected failure again.

**Test:** `QuarantineTransitionTest.LogWindowWithoutASpareRegionIsThatOfRelease130`. The tester's script confirmed the fix. It has to stop a node within 0.3 s of a write, so it is not in the suite.
