# The online repair left a file without a name if its other link was removed meanwhile

**Found by** an independent tester, a model, in an earlier fix of this release.

**Symptom.** Files were published with `link`, and their staging links were removed while `scrub --repair` replaced the bucket with the published names. 5 of 150 files had no path, and the scrub succeeded.

**Cause.** The check compared an old [count of names](online_repair_loses_once_linked_file.md) with a new link count. Reading found two more forms. A link that moved was counted twice, so its file
was never checked. And a new last parent passed for proof of a name, although that link could have been removed since.

**Fix.** A count decides only for an inode that has not changed since the scan. A second scan finds the hard links that changed during the count. Changed inodes are counted again, up to twice.
After that, one stays unnamed only with proof of a name: its frozen last parent lists it, or it had a name and its link count has not fallen. Any other goes to `lost+found`.

That left a file without its lost link if it changed during all three counts, as a log does. A file that has had too few names in every count is now counted up to 16 times, and then gets a name in `lost+found`.
A healthy link that moves is missed by one count in three or fewer, so hardly by all.

A count could still double a link that kept moving, which hid the lost one. Failing instead would have let [one healthy link that keeps moving](online_repair_links_healthy_files.md) block every repair.
The earlier guess was that an exact count has to stop all renames. It has to stop only those of one file: the recounts record its directories, and `count_unproven_links` locks those and its last parent together.
That count can be too low, but never too high. A file with several links is now recounted until it gives that proof, and otherwise gets a name in `lost+found`.
A tester, a model, found that healthy files with three or four links that move among 1,000 directories then got that name (`online_repair_links_files_with_several_moving_links.py`).
A file now gets it only if each locked count has missed exactly one name, or each plain count has missed any. So a file can still lose a link if several others keep moving, and one with two
moving links can get a needless name. A threshold on the sum of the counts was rejected on paper: a link that moves often is counted about as in a Poisson distribution.
Holding the inode's lock during a count was rejected, since a rename waits for it with its directories locked.

**Cost.** Per repair of a directory, one more scan of the records if the volume has hard links, and up to two more scans and listings of all directories if candidates change, or 15 if one has lost a link (counted). Calls in the directories of such a file wait while those are listed.

**Test.** `tests/scenarios/regressions/damage/online_repair_leaves_file_nameless.py` and `ConcurrentRepairTest.NamesFilesWhoseOtherLinkMovesAndDisappears`, `.RestoresTheLinkOfAFileThatKeepsChanging`, `.RestoresTheLinkOfAFileWhoseOtherLinkKeepsMoving` and `.AddsNoNameForHealthyLinksThatKeepMoving`.
