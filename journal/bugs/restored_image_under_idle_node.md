# An image that was restored under an idle node went unnoticed

**Found by:** An independent tester, a model.

**Symptom:** Node 1 had changed the volume since the image, and was idle. Node 0 wrote on top of the restored disk and
corrupted it.

**Cause:** Only a checkpoint compared the node's log with the disk.

**Fix:** An idle log compares once per second, and at the unmount. A heartbeat that has gone back was rejected as
evidence: one late or dropped write causes that, and the reaction stops the whole volume. Calls in the second after a
restore can still succeed, and nothing is noticed if every node that has changed the volume since the image has left.

**Cost:** One read per second and idle node (counted).

**Test:** The scenario `restored_image_under_idle_node`.

## Closed logs, and format 1

The coordinator now commits its unchanged slot header after a member has left, so its log has an entry that is newer than that member's changes. After a cold start or a live upgrade,
the check still needs a first change in the new log. Comparing the view instead was rejected: two late writes revert both of its copies.

Format 1 has the same check, with the start of the last entry and its copy. Its header has no generation, and another log's header can be that of the slot's next
member. So only an older header of the same log counts, and an image from before the mount of every live node goes unnoticed.

**Cost:** One commit and checkpoint per departure of a member. In format 1, one read per second and node.

**No fix exists** for the calls before the check. A restore is a write that ignores the reservation, and can land between any read and the next write of a node. Only a
conditional write would be atomic with the check, and the restore can also follow that write.

**Test:** `RestoredDiskTest`, in which `NoWriteSucceedsAfterARestore` is an expected failure.
