# A live upgrade forgot that a job had ignored its lost stores

**Found by:** A tester (a model).

**Symptom:** After a loss of stores, a job ended its descriptor with `dup2` and kept its mapping. After a live upgrade it exited with 0, and every node read the old content.

**Cause:** The RELEASE [decides from the failed FLUSHes](unchecked_descriptor_hides_lost_stores.md), which only the previous daemon knew.

**Fix:** For a loss that it has inherited, a daemon counts the RELEASE of a descriptor with `O_RDWR` as unnoticed unless it has seen the error reach a caller. That also covers a crash, and needs no new state.

**Cost:** A job that got the error from `close` before the upgrade, and unmaps after it, makes the file unreadable until `sync FILE`.

**Test:** `regressions/mapping/dup2_then_upgrade_hides_lost_stores.py`.
