# Commands and seals change a frozen volume

**Found by:** An independent tester, a model.

**Symptom:** `snapshot create`, `snapshot destroy` and `quota set` succeeded during a freeze, and a `close` sealed its file.

**Cause:** The freeze held only requests of the kernel.

**Fix:** Changing commands wait for the thaw, and are dropped if their client has exited by then. The schedule pauses.
A `close` waits too if its node has the file open for writing and would seal it. Holding the seal was rejected: an `open` for writing does not wait for the thaw, so it could
reach a file that should be sealed. The last `munmap` of a closed file sends no FLUSH, and still seals it.

**Cost:** A running command, such as `snapshot destroy --wait`, delays a freeze and can make it fail at its timeout. A FLUSH does not show the access mode, so a reader's `close` on that node waits too.

**Test:** `regressions/backup/commands_wait_for_thaw.py`, and `regressions/backup/commands_change_frozen_volume.py` for the seal.
