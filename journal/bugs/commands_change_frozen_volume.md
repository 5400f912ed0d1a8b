# Commands and seals change a frozen volume

**Found by:** An independent tester, a model.

**Symptom:** `snapshot create`, `snapshot destroy` and `quota set` succeeded during a freeze, and a `close` sealed its file.

**Cause:** The freeze held only requests of the kernel.

**Fix:** In part. Changing commands wait for the thaw, and are dropped if their client has exited by then. The schedule pauses.
**A close still seals its file.** Holding the seal was rejected: an `open` for writing does not wait for the thaw, so it could
reach a file that should be sealed. Holding the FLUSH was built (a6e02071) and undone: it does not show the access mode, so
[readers waited](freeze_blocks_close_of_reader.md) too.

**Cost:** A running command, such as `snapshot destroy --wait`, delays a freeze and can make it fail at its timeout.

**Test:** `regressions/backup/commands_wait_for_thaw.py`, and `known_issues/backup/commands_change_frozen_volume.py` for the seal.
