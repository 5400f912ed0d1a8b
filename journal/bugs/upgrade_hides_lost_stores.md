# A live upgrade hid lost stores from the readers

**Found by:** A tester (a model), who reviewed the [check of failed closes](unchecked_descriptor_hides_lost_stores.md).

**Symptom:** A job lost stores, and its daemon was upgraded or crashed. The job then ended its descriptor with `dup2` or `close_range` and exited with 0. Other nodes read the old data.

**Cause:** The check asked the set of inodes that this daemon had signaled, which no successor inherits.

**Fix:** The inodes with lost mappings have a set of their own, in an optional handover section and in the recovery record. A loss under 1.3.0 [counts too](old_release_loss_hidden_after_upgrade.md).

**Cost:** None without a loss.

**Test:** The scenario.
