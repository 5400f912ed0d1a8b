# The repair of an index dropped the hard links of intact buckets

**Found by** an independent tester, a model, in an earlier fix of this release.

**Symptom.** The other links of a few files moved back and forth between healthy directories during `scrub --repair`. The repaired directory kept 3 to 7 of its 100 names.

**Cause.** The count saw a moving link twice, and its inode had the same link count and last parent as at the scan. So its entry seemed [stale](second_repair_adopts_leaked_bucket.md), and
its bucket lost every entry that was not certain.

**Fix.** The entry of an inode with a new change time is unconfirmed instead of stale, unless the inode proves that its only name is elsewhere. It stays if its bucket has no stale entry.
That alone could keep a stale entry without a link, whose removal would free the file. So if all three [counts](online_repair_leaves_file_nameless.md) find more names than links, the repair raises the link count.

**Cost.** Those counts. A file whose link is doubled by each of them gets a link count that is too high.

**Test.** `tests/scenarios/regressions/damage/online_repair_drops_idle_hard_links.py`, and `LostIndexKeepsNamesOfFilesWhoseOtherLinkMoves` and `OutdatedEntryOfAChangingFileGetsALink` of `ConcurrentRepairTest`.
