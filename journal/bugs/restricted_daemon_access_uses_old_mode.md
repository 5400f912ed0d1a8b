# `access` uses an old mode if the daemon cannot reach the file

**Found by:** A model that read the source. Another model reproduced it.

**Symptom:** After another node's `chmod` of a file that is being written, `access` gave the result of the previous mode.

**Cause:** The kernel discards the attributes of a reply that a local write overlaps. The daemon stores them through a descriptor of its own, which it cannot get without
`CAP_DAC_READ_SEARCH`, a searchable path or access to the descriptors of the writer.

**Fix:** None was built. `ESTALE` for each such GETATTR, until a reply is known to be stored, would fail `fstat` of a busy file.

**Test:** `known_issues/names/restricted_daemon_access_uses_old_mode.py`.
