# Kills used up the spare space of a small converted volume

**Found by:** An independent tester, a model.

**Symptom:** With all 8 slots of a converted volume of 1 GiB in use, 20 to 50 kills stopped all recoveries for an hour.

**Cause:** Three things. The [protection of a reused log](reused_log_loses_fsynced_rename.md) took 32 to 64 KiB of 1 MiB per mount. A log that named one sector of an
earlier redirection moved all of its 64 KiB, so that a simulated failure with a budget of 278 KiB took 400. And joins could take the space that the members' recoveries need.

**Fix:** Only in part. A large redirection is split. No node joins while less than a [reserve](format_1_join_needs_spare_space.md) remains, so a shortage delays
the failed node instead of the healthy ones. No quarantine ends early. A smaller window let the scenario pass, but [lost fsynced changes](old_log_window_loses_fsynced_rename.md) and was undone.

A first reserve of at most a quarter of the space did not cover the failure of all nodes. Rejected: a log that skips the window in each revolution needs no spare space, but has to remember all
windows of the last hour, and a large entry may not fit between them. Data blocks as spare space would be freed by a repair of 1.3.0. Any finite space still refuses joins after
enough failures, with sectors of 4 KiB after a few under load, and repeated writes can exhaust it.

**Cost:** Joins are refused before the space is used up.

**Test:** The scenario (an expected failure), `SmallVolumeTest.RepeatedKillsDelayTheFailedNodeInsteadOfTheMembers` and `QuarantineTransitionTest.SectorOfALargeRedirectionMovesAlone`.
The simulator now also checks after each recovery that every write which the disk still holds is quarantined.
