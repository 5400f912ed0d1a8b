# Reading the seal of a file in a snapshot gave `EROFS`

**Found by:** An independent tester, a model.

**Symptom:** `getxattr` of `system.rollfs.seal` below `.snapshots` failed with `EROFS`.

**Cause:** The read used the cache of live inodes, which refuses those of a snapshot.

**Fix:** The snapshot's namespace answers it, as for the other attributes.

**Cost:** None.

**Test:** `snapshot_seal_attribute_gives_erofs`.
