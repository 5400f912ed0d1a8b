# An online repair kept an outdated entry of a file whose links move meanwhile

**Found by:** A developer, a model, during the fix for [removed links](removed_links_confirm_stale_entry.md).

**Symptom:** As there, but the file has never lost a link: the name of the outdated entry was renamed, and a job moves other links between directories during the repair.

**Cause:** The count misses a name that moves to a directory which it has already listed. The repair takes the outdated entry for that name.

**Failed attempts:** Without its condition on `has_removed_link`, `verify_count()` rejects the count of every hard-linked file that has changed. Files with only current entries then get
needless links, and all 8 seeds of `ConcurrentRepairTest.LostIndexKeepsNamesOfFilesWhoseOtherLinkMoves` fail. A count under the locks of the known directories
[was undone](stopped_repair_frees_linked_file.md), since it too can miss a name.

Excluding the renames was rejected on paper. A rename holds its directory locks while it waits for the inode, so a count that holds the inode deadlocks with it.
A count that keeps its directory locks stalls the volume for minutes. A new lock for hard-linked files would cost every such rename, and 1.3.1 would not take it.

**Fix:** Only the count of a file that is unchanged from the scan to the end of the count is a proof. Without one, each kept entry gets a link before it becomes removable (`ProvisionalLinks`).
After the rebuild, up to three more counts look for that proof, and remove those added links that it shows to be needless. An interruption leaves the count too high, never too low.

Reading found two more ways to a low count, which are closed but have no test of their own. A converted file without a last parent was trusted like one whose only name is known.
And the scan could miss a new directory with a link of an unchanged file, if a rename hid it from the listings; these counts now search the records for directories a second time.

**Cost:** One more scan of the records for each of these counts. A hard-linked file that changes during all six counts keeps a needless link, where before only one that had lost a link did.

**Test:** `regressions/damage/moved_link_confirms_stale_entry.py`, which ended with 403 names and 402 links before. `LostIndexKeepsNamesOfFilesWhoseOtherLinkMoves` needs the removal.
