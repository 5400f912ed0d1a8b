# A plain mount accepts a copy that no member can identify

**Found by:** The model that fixed [plain_mount_accepts_copy](plain_mount_accepts_copy.md).

**Symptom:** A copy with the reservations mounts for writing once every member of the original has restarted at another address.

**Cause:** In all that a node reads, it equals the original after a crash.

**Fix:** None was built. An identity of the device in the superblock would also refuse a migrated or replicated array.

**Cost:** None.

**Test:** `known_issues/plain_mount_accepts_unwitnessed_copy.py`, an expected failure.
