# sendfile ended at an old size while the daemon was stopped

**Found by:** A tester, a model, in a record of a cluster under faults.

**Symptom:** With the daemon stopped and its node evicted, `sendfile` reported the end of a file before another node's fsynced append.

**Cause:** Only the daemon [inflated](../../docs/design/open-files.md#inflated-sizes) the sizes. The supervisor dropped just pages and attributes.

**Fix:** The daemon keeps the cached size of each file that is open only for reading in the recovery memory, and removes it with its own inflation.
The supervisor inflates those that remain 1 s after the end of the lease. It needs the size, since `FIONREAD` and `SEEK_END` locks use the low bits.
A daemon that finds its published lease that old treats all those files as inflated.

**Open:** Files with a writable descriptor on that node. The supervisor can neither hold their inode lock against appends, nor drop a dirty last page.
Nothing helps while the [supervisor is stopped too](stopped_node_stale_mapping.md).

**Cost:** One entry of the recovery memory per such file, which its first `open` inserts and its last `close` removes.

**Test:** `tests/scenarios/regressions/sizes/stopped_daemon_short_copy.py`. `known_issues/kernel/stopped_daemon_writer_short_copy.py` shows the rest.
