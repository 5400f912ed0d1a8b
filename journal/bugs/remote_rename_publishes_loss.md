# Another node can publish a file that has lost writes

**Found by.** The model that fixed [writeback_publishes_lost_data](writeback_publishes_lost_data.md) noted it. Another model reproduced it.

**Symptom.** After the writer's eviction and rejoin, a `rename` on another node published 16,384 of 32,768
acknowledged bytes. On the writer's node it fails with `EIO`.

**Cause.** `StoreErrors` is local to the node that lost the data.

**Fix.** Not reached.

**Cost.** None.

**Test.** `known_issues/remote_rename_publishes_loss.py`.
