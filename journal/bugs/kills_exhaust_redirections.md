# A dozen kills used up the redirections

**Found by:** An independent tester, a model.

**Symptom:** Each kill of a node that had changed 850 scattered files took 852 redirections. At about 9,170, recoveries
stopped for up to an hour, and the health verdict was only a warning.

**Cause:** What one log could name was unrelated to what remained in the view and in the spare space.

**Fix:** Each view gives the log a budget: a member's share of the remainder. A checkpoint starts at half of it, and at
the whole no entry is sealed until the tail advances. That is the existing rule for a full ring, in which a checkpoint
waits for no commit, so it adds no deadlock. Making `has_capacity()` false instead was rejected for that reason. One
entry can still exceed the budget, by at most an eighth of the ring. Exhaustion is now a critical health problem. Enough
failures still exhaust any finite space: see [the small volumes](kills_exhaust_small_converted_volume.md).

**Cost:** One hash map update per logged sector. With 64 members and an empty quarantine, a node checkpoints after about
70 sectors that are over 32 KiB apart (calculated).

**Test:** The scenario, `MirroredLogTest.LogStaysWithinItsRedirectionBudget` and
`QuarantineTransitionTest.FailuresWithinTheirBudgetsLeaveSpareSpace`.
