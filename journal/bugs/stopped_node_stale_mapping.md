# A mapping on a stopped node returns stale data

**Found by.** Listed as a known fault; an independent tester, a model, wrote the scenario.

**Symptom.** With daemon and supervisor both stopped or killed, a load returned data older than a remote `fsync`.

**Cause.** A load from a mapped page runs no kernel code, and the page has no timeout. Only a notification
drops it, and `fuse_dev_do_write` (`fs/fuse/dev.c`) refuses those after an abort.

**Fix.** None; no attempt was built. Some process of that machine must run. A third one in its own session
would pass the scenario, but whatever stops all processes of the service stops it too. The writer cannot wait
for that node, since it cannot tell it from a dead one.

The same holds for the cached size, at which `sendfile`, `splice` and AIO end, and for `sendfile` after `umount --force`: `fuse_umount_begin`
aborts the connection before the daemon learns of it, and each notification then gives `EINVAL`.

**Cost.** None.

**Test.** `known_issues/kernel/stopped_node_serves_old_page.py`, `known_issues/records/stopped_node_short_copy.py` and `known_issues/kernel/forced_unmount_short_copy.py`.
