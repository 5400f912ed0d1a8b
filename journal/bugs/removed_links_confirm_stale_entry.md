# An online repair kept an outdated entry of a file that lost a link meanwhile

**Found by:** A tester, a model.

**Symptom:** An outdated bucket was readable again, and the index of its directory was damaged. A job removed other links of one of its files during the repair,
which ended with one link too few. The removal of the other names then freed the file, and its last name gave `EIO`.

**Cause:** The count of names lacked a removed name that the scanned link count included. The repair took the outdated entry for that name.

**Fix:** A count confirms no entry of a file that has ever lost a link and has changed since the scan. If none of the three counts confirms it, the file gets a link for each such entry.

**Cost:** Such a file gets needless links, and so a name in `/lost+found`, if it changes during all three counts. After the loss of an index, each count
locks the inode of every entry with present or removed hard links, one at a time (not measured).

**Test:** `regressions/damage/removed_links_confirm_stale_entry.py`.

The fix for a [moving link](moved_link_confirms_stale_entry.md) extends this rule to files that have never lost one.
