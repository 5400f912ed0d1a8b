# Stores that release 1.3.0 had lost stayed unreported after its upgrade

**Found by:** A tester (a model).

**Symptom:** Jobs lost stores under 1.3.0, and exited with 0 after the live upgrade of their node. Every node read the old content.

**Cause:** The state of 1.3.0 does not tell lost stores from lost writes, and its successor [took each loss for one of writes](upgrade_hides_lost_stores.md).

**Fix:** Without that section of the state, each loss counts as one of stores.

**Cost:** A job that lost only writes under 1.3.0, and exits with 0 after the upgrade, makes its whole file unreadable until `sync FILE`, including the protected data.

**Test:** `regressions/mapping/old_release_loss_hidden_after_upgrade.py`.
