# Commands and seals change a frozen volume

**Found by:** An independent tester, a model.

**Symptom:** `snapshot create`, `snapshot destroy` and `quota set` succeeded during a freeze, and a `close` sealed its file.

**Cause:** The freeze held only requests of the kernel.

**Fix:** Changing commands wait for the thaw, and are dropped if their client has exited by then. The schedule pauses.

A `close` returns at once, and its seal waits for the thaw. Meanwhile its node holds a lock of that file, which each `open` of a marked file for writing takes first,
so no node can write a file that should be sealed. The lock has an existing type and a number that only the files of snapshots have, so the protocol is unchanged.
A node of 1.3.0 does not take it: its writer leaves the file unsealed until its own close.

Holding the FLUSH was built first (a6e02071) and undone: it does not show the access mode, so [readers waited](freeze_blocks_close_of_reader.md) too.
One lock for the whole volume was rejected, since a running `open` with `O_CREAT` could wait for it while the freeze waits for that call.

A tester, a model, found a fault in the first version: the `open` of a killed process kept waiting, so its node could not unmount cleanly and lost its held seals. The wait now ends with its call.

**Cost:** A running command, such as `snapshot destroy --wait`, delays a freeze and can make it fail at its timeout. The `open` of an existing, unsealed file in a marked directory for writing
takes one more lock (counted). A node whose daemon ends during a freeze leaves its held files unsealed.

**Test:** `regressions/backup/commands_wait_for_thaw.py`, `commands_change_frozen_volume.py`, `open_overtakes_held_seal.py` and `killed_open_blocks_frozen_unmount.py`.
