# An online repair keeps an outdated entry of a file whose links move meanwhile (open)

**Found by:** A developer, a model, during the fix for [removed links](removed_links_confirm_stale_entry.md).

**Symptom:** As there, but the file has never lost a link: the name of the outdated entry was renamed, and a job moves other links between directories during the repair.

**Cause:** The count misses a name that moves to a directory which it has already listed. The repair takes the outdated entry for that name.

**Failed attempts:** Without its condition on `has_removed_link`, `verify_count()` rejects the count of every hard-linked file that has changed. Files with only current entries then get
needless links, and all 8 seeds of `ConcurrentRepairTest.LostIndexKeepsNamesOfFilesWhoseOtherLinkMoves` fail. A count under the locks of the known directories
[was undone](stopped_repair_frees_linked_file.md), since it too can miss a name. A fix without needless links must exclude renames of the file during one count.

**Test:** `known_issues/repair/moved_link_confirms_stale_entry.py`, an expected failure.
