# An unfinished online repair left a link count too low

**Found by:** A tester, a model, by reading. A developer, a model, reproduced it.

**Symptom:** The repair of a directory was stopped after the rebuild of its index. The removal of a name in that directory then freed a file that had another name, which gave `EIO`.

**Cause:** The rebuild keeps the entry of an outdated bucket if its file changes during the count of names. The repair raised the link count only after two more counts,
and knew those files only in memory. A stop or a crash lost them, and a removal during those counts had the same effect.

**Fix:** The two counts precede the rebuild. The link counts that are still in doubt are raised before the index is replaced, in the same log.

A further count under the locks of the file's known directories was undone. A tester, a model, showed that links in new directories made it confirm an outdated entry (`new_links_confirm_stale_entry.py`).

**Cost:** A file whose other link moves during all three counts can get a needless link, as in 5 of 150 seeds of `ConcurrentRepairTest.LostIndexKeepsNamesOfFilesWhoseOtherLinkMoves`, which then fail. CI does not run those seeds.
If an entry is in doubt, its directory gives `EIO` for up to two more counts. The repair holds about 100 more bytes per name of that directory (counted, not measured).

**Test:** `regressions/damage/stopped_repair_frees_linked_file.py`.
