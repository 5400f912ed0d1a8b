# A repaired copy with the reservations blocked the original

**Found by** the developer of [an earlier fix](restored_copy_blocks_original.md), a model, by reading.

**Symptom.** The crashed original was refused as a copy while its former coordinator's address served the repaired copy.

**Cause.** Such a copy looks like the original, so its repair kept the secret for the sake of waiting nodes of earlier releases.

**Fix.** The repair also draws a new secret if the view has members, all of its own release, and no pending recovery. Other copies with the
reservations keep it.

**Cost.** A node of an earlier release that was no member, and mounts during that repair, may have to be mounted again.

**Test.** The scenario `reserved_copy_blocks_original`.

**Other copies.** The repair now also draws one if the superblock names another device, whatever the view has. That leaves devices without a WWID, volumes that only 1.2.1 has
coordinated, and a copy that is mounted without a repair. The test is the scenario `unmounted_copy_blocks_original`.
