# An append that `umount -f` had failed took effect later

**Found by:** An independent tester, a model.

**Symptom:** The append waited for a lock and failed with `ECONNABORTED`. Another node read the file without the record,
and later with it.

**Cause:** The session took the end of the connection for a normal unmount, and let its running requests finish.

**Fix:** It cancels every change, as at a timeout. One that has its locks precedes every later call, and any other has
no effect. A write that was already forwarded to another node can still be applied, since the kernel has failed the call
before the daemon can wait for the lease.

**Cost:** None.

**Test:** The scenario `aborted_append_applies_later`.
