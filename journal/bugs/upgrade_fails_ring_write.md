# Each live upgrade or restart failed an io_uring write

**Found by:** An independent tester, a model.

**Symptom:** One overwrite in the middle of a file gave `EINTR`, which ends `fio --ioengine=io_uring`.

**Cause:** A new daemon knew no bounds of the kernel's cached size, so every offset could have been that of an overtaken `RWF_APPEND`. The flags of an io_uring request cannot be read.

**Fix:** A `WriteHistory` for each file with a writer is in an optional section of the handover, and in the recovery memory before each reply that widens it. It only limits the append offsets; the state machine of the size still starts from nothing. Reading the kernel's size in the new daemon was rejected: the old one can have raised it after the append took its offset, and the append would then overwrite data. Earlier releases pass no history. After the upgrade from one, a write without `O_APPEND` goes to its offset if the inherited locks show that no other node has had the file open or changed it; on a shared file it still gives `EINTR`. `EAGAIN` does not make an io_uring worker repeat the call.

**Cost:** Three entries of the recovery memory for each file with a writer, and up to three map lookups for each extending write (by count).

**Test:** `tests/scenarios/regressions/upgrade/upgrade_fails_ring_write.py`, `tests/scenarios/regressions/upgrade/new_daemon_misplaces_ring_write.py`, `tests/scenarios/regressions/upgrade/fio_verifies_through_upgrades.py`.
