# sendfile gave EIO after a pause of the disk

**Found by:** The reviewer of the mapping fixes, a model.

**Symptom:** A follower failed beside remote `link` calls. A regression of
[lazy_unmount_zeroes_remote_appends](lazy_unmount_zeroes_remote_appends.md).

**Cause:** A page READ waited for a refetch, which waited for the lock of the root. Its holder waited for a pin, whose
caller waited for that READ until the pin timed out.

**Fix:** The daemon answers the requests of its own `open` of the root without a lock, and makes the kernel discard
those attributes.

Open, from reading alone: a daemon without root opens the file by its path, which still needs those locks.

**Cost:** By count: one more invalidation per such GETATTR.

**Test:** `tests/scenarios/regressions/sizes/disk_pause_fails_sendfile.py`.
