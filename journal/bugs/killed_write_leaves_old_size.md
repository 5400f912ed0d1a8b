# A killed writer left the old size in its kernel

**Found by:** An independent tester, a model.

**Symptom:** A write had committed and waited for a paused node that had the file open. After its process was killed, `pread` returned the new data, and
`sendfile` ended at the old size.

**Cause:** The kernel of the writer learns the size from the reply, which `EINTR` replaced. The size of an abandoned request was refreshed only after the wait
for the other nodes.

**Fix:** A cancelled change is abandoned only after a lease. Throughout that time, the node reads the size under the lock every 0.5 s, and raises it in its own
kernel. That also covers a soft timeout. A change that commits later, as after a stall of the disk, is still refreshed only when it ends.

**Cost:** None without a cancelled request.

**Test:** `tests/scenarios/regressions/sizes/killed_write_leaves_old_size.py`.
