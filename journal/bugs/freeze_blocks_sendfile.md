# A freeze holds `sendfile` of a mapped file

**Found by:** An independent tester, a model.

**Symptom:** `sendfile` waits for the thaw on a node that has a writable mapping of the file. 1.3.0 did not wait.

**Cause:** [The freeze holds page READs](frozen_volume_copy_is_inconsistent.md) of such a file, since a store could reach any
cached page.

**Fix:** A READ whose caller waits in such a copy is served, and the file is flushed 50 ms later, which drops its pages again. A store in between changes the frozen volume, and then
[the thaw fails](rejoin_lets_store_pass_freeze.md). Before, the copy itself waited until the freeze had timed out, which failed the thaw too.

A copy still waits for a page that a held fault has locked, and if its caller is uninspectable.

**Cost:** A backup can fail because of a `sendfile` and a store that meet during its freeze.

**Test:** `regressions/backup/freeze_blocks_sendfile.py`.

**Expected failure:** `known_issues/stalls/freeze_blocks_load.py` shows the held load.
