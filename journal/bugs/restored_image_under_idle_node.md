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
