# A coordinator whose large transfers hung was never deposed

**Found by:** An independent tester of membership, a model.

**Symptom:** With a proxy that blocked large transfers on the coordinator's disk path, a killed node was not recovered,
and `node evict` timed out.

**Cause:** The client of the disk stand-in has one connection for small commands and others for large ones. Heartbeats
continued on the first while the views hung on another. A lock holder could block the cluster in the same way.

**Fix:** The lanes fail together: once the disk has answered a small command that is 3 s younger than the last progress
of another lane, small commands wait too. The node is then evicted as any that has lost its disk, and loses nothing if
the lane recovers first. A timeout of the coordinator's rounds was rejected, since it would depose coordinators on a
slow or saturated disk, and miss lock holders. On a block device, the kernel's command timeout has this role.

**Cost:** None without a fault. The killed node's file is readable after 21 s.

**Test:** `stuck_coordinator`.
