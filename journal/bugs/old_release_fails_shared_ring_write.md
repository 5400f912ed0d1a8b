# The upgrade from 1.3.0 fails an io_uring write to a shared file

**Found by:** The developer, a model, while fixing [upgrade_fails_ring_write](upgrade_fails_ring_write.md).

**Symptom:** The write that waits during the pause gives `EINTR` and changes nothing, if it is not at the end of the file and either another node uses the file or the descriptor has `O_APPEND`.

**Cause:** Releases before 1.3.1 do not pass on the sizes that the kernel has cached. The write may be an append that another node has overtaken, and io_uring does not show its flags.

**Fix:** None. The kernel's present size is no proof, since the old daemon can have raised it after the append took its offset. The inherited locks are a proof only for a file that no other node uses. Either guess can misplace data.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/upgrade/old_release_fails_shared_ring_write.py`.
