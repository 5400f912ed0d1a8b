# Operator tools and the package

## The control socket

Release 0.1.0 bound an abstract name derived from the mountpoint. Any local user could bind it first, and so
block the mount or answer in place of the daemon.

| Option | Outcome |
|---|---|
| A socket file under `/run` | Not built. Unprivileged mounts have no directory that always exists, files outlive a crash, and 0.1.0 needs the old name anyway |
| Only check `SO_PEERCRED` in the client | Not enough: the mount can still be blocked |
| Check the credentials, and append a random suffix if the name is taken | Chosen. Old and new commands reach old and new daemons |

The client connects without blocking, because a foreign listener with a full backlog would hang it. The first
version of the test failed because root called `listen` on the foreign socket, which replaces its credentials.

## Queries across nodes

| Option | Outcome |
|---|---|
| A new session channel | Needs protocol 1.1, so it is missing during an upgrade, and shares queues with lock traffic |
| A new request type | A 0.1.0 peer logs a warning for each query, and `top` sends one every 2 s |
| A call that starts with version 0.0 | Chosen. In a cluster with two 0.1.0 nodes, one of them the coordinator, their logs gained no line |

The command merges the answers, and its daemon relays one at a time. Merging in the daemon would parse up to
1 MiB per member on the event loop.

Asking only the masters misses wait times and paths. Asking only the clients misses the case that matters most,
a holder that is paused and cannot answer. So each node reports its own waits, and the master adds the holders.

No query takes a lock or reads the disk, since it would then hang together with the mount. The size of an orphan
therefore comes from whichever node caches the inode, or else from the kernel of a holder, and its age is a lower bound.

Recording the pid at `open` would name a parent that has exited instead of the child that inherited the
descriptor, so a thread scans `/proc`. The first scan read only `/proc/PID/fd` and found no process for the farm
workload, whose threads have descriptor tables of their own. It now uses `kcmp` to find such threads.

## Metrics

prometheus-cpp would add an HTTP server, threads and a port per mount to a daemon that locks its memory, and the
listener would have to survive a live upgrade. A text file needs none of that, and can report a dead daemon.
`promtool` 2.42 accepts the output and the example rules. The alerts were not run against a Prometheus server.

The counters cost 29 ns per request. An empty `read` cost the daemon 22 µs on the same loaded machine.

## Unmounting at shutdown

`umount` returns before the daemon has left the cluster, so systemd would go on to stop iSCSI under it. With
`umount.fuse.rollfs` removed from the package, `scripts/check-package.sh` fails: `fsck` right after `umount` finds the
volume in use.

The units were tried once in a QEMU guest with Debian 12 (systemd 252, Linux 6.1). The disk stand-in, with 50 ms of
latency, ran as `open-iscsi.service`; real iSCSI and multipath services were not part of it.

| Step | Result |
|---|---|
| Boot with the documented line in `/etc/fstab` | Mounted, and still ordered after `rollfs-storage.target` once systemd had read the mount table |
| `dpkg -i` of 1.1.0 over 1.0.0, then `upgrade node` from a scope that was stopped afterwards | The new daemon is in `mnt-farm.mount`, and an open file kept working |
| `systemctl restart mnt-farm.mount`, the metrics timer | Both work |
| Power-off | The node left the cluster before the disk service stopped, and `fsck` reports a clean shutdown |

The commit of release 1.0.0 has no `rollfs generate`, so `make package` fails there. Its package for this test was
that of 1.1.0 with the 1.0.0 executable.
