# One kill kept a node out of the cluster for an hour

**Found by:** A tester (a model), who reviewed the [fix for small volumes](kills_exhaust_small_converted_volume.md). No release had this bug.

**Symptom:** On format 1 with sectors of 4 KiB and all 13 slots in use, a killed node could not mount again.

**Cause:** While any quarantine lasted, a join needed 20 free redirections for each member. That is 260, and the volume has 243. Format 1 redirects nothing, and the same volume after a conversion had the same fault.

**Fix:** Format 1 needs no reserve. On format 2, it is at most half of the spare space. It now includes the two log windows that the join itself redirects.

**Cost:** Where half of the spare space is the smaller amount, the reserve does not cover the failure of all members.

**Test:** The scenario, `QuarantineTransitionTest.OnlyFormat2NeedsASpareReserve` and `OneFailureLeavesTheReserveOfAConvertedVolumeWithAllSlotsInUse`.
