# A plain mount accepted a copy that no member can identify

**Found by:** The model that fixed [plain_mount_accepts_copy](plain_mount_accepts_copy.md).

**Symptom:** A copy with the reservations mounts for writing once every member of the original has restarted at another address.

**Cause:** In all that a node reads, it equals the original after a crash.

**Fix:** `mkfs`, and a node that starts as the coordinator, store a hash of the device's WWID in reserved bytes of the superblock, in either format.
A mount refuses another device if the volume is neither shut down nor in use. A replica looks the same, so `-o adopt_device` accepts it without a
repair. The stand-in derives its identifier from the inode of its directory, relative to the first one, so that an upgraded server keeps its own.

**Cost:** A volume that crashed and whose device has no WWID, or that only release 1.2.1 has coordinated, has only the earlier checks. If hosts know one
device by different WWIDs, a cold start after a crash needs a host of the last coordinator's kind, or the option.

**Test:** The scenario `plain_mount_accepts_unwitnessed_copy`, and `DeviceTopologyTest.IdentifiesADeviceByItsWwid`.

**No fix for the rest.** Without a stored identifier or a member that answers, the copy and the crashed original return the same bytes and the same keys to every command. A mount
can only refuse both, which would stop each volume of 1.2.1 at its first mount after a power loss. `plain_mount_accepts_copy_of_old_volume` is the expected failure.
