# Another node can publish a file that has lost writes

**Found by.** The model that fixed [writeback_publishes_lost_data](writeback_publishes_lost_data.md) noted it. Another model reproduced it.

**Symptom.** After the writer's eviction and rejoin, a `rename` on another node published 16,384 of 32,768
acknowledged bytes. On the writer's node it fails with `EIO`.

**Cause.** `StoreErrors` is local to the node that lost the data.

**Fix.** A rejoin sets a flag in the inode of each such file before it serves a call. `rename` and `link` then
fail on every node, also after a remount. The `fsync` of a node that has neither lost nor refused the file
succeeds, since its own writes are intact. A file that another node has modified since the lapse of the lease
gets no flag, because it may have been rewritten.

Open: until the rejoin, or if there is none, no other node knows of the loss, and the rename of a directory on
another node checks no descendant. A record before the first deferred write would cost the commit that
`writeback` exists to omit. One from `open` to `close` would fail intact files after each crash. Neither was built.

**Cost.** One inode lock for each lost file and shared commits, at the rejoin (counted).

**Test.** `regressions/remote_rename_publishes_loss.py`, `loss_outlives_mount.py`,
`known_issues/rename_before_rejoin_publishes_loss.py`.
