# A replay put an old inode over a zeroed sector

**Found by** the developer of [an earlier fix](repair_restores_stale_inode.md), a model, by reading.

**Symptom.** A file had the content from before another node's fsynced write, without an error.

**Cause.** A sector without its envelope counted as unwritten, with version 0, so every logged version was newer.

**Fix.** The version before a sector's first update in an intact log was at home. If that is above 0 and the home seems unwritten, the replay
treats it as damaged and leaves it. The salvage of a damaged log has gaps, and so cannot apply that rule.

**Cost.** No I/O. A zeroed sector is lost even if the log has its current version.

**Test.** The scenario `replay_restores_stale_sector` and `ReplayTest.KeepsAHomeThatSeemsUnwrittenAlthoughItHadAnEarlierVersion`. The fixture of
`ReplayTest` logged version 5 of unwritten sectors, which no node does, and now logs version 1. The rule never applied in all of `node_test`.

**The salvage on format 1.** Each missing entry can have raised a version by one. So the rule now applies there if the first logged version exceeds that count by more than one. Below it, the
destroyed home cannot be told from an unwritten one. The test is `ReplayTest.SalvageKeepsAHomeWithMoreEarlierVersionsThanMissingEntries`.
