# Local cluster: process control without a manager daemon

## Problem
`rollfs cluster` must start up to 1,000 nodes, return, and later signal or unmount exactly those, in any state: paused, killed, or with a hung mount. Several clusters share one machine.

## Options
- **A manager daemon per cluster.** It could hold pidfds and reap its children, but it is one more process that can die or be killed, and `down` would still need a path that works without it. Not built.
- **A cgroup per node.** Exact membership and a freezer, but it needs a writable cgroup tree, which containers and unprivileged users often lack. Not built.
- **A record file per process group (chosen).** It holds the leader's pid and start time. If the leader is gone, a member whose standard error is the node's log identifies the group. Commands lock the state directory with `flock`.

## Details that mattered
- Readiness is a line in the log file, not a pipe. A pipe would tie the child to the command that started it.
- A zombie counts as exited only when it has no other thread. The main thread of a killed daemon is a zombie while its other threads still hold the control socket.
- A killed daemon whose thread waits in a kernel invalidation exits only when the FUSE connection is aborted, and `kill` also kills the supervisor that would abort it. `umount2(MNT_FORCE)` while holding an `O_PATH` descriptor aborts exactly that connection, needs no fusectl, and leaves the mount in place, so applications get `ENOTCONN` instead of writing to the host directory below.

## Measurements
With the image on tmpfs, on a 32-core machine under other load (one run each): `up` of 64 nodes, including `mkfs` of 200 TB, took 1.3 s and `down` 0.8 s; with 256 nodes, 1.7 s and 3.9 s.

## What failed
The cluster layer and the node layer each defined `rollfs::NodeOptions`. Every mount test passed until an unrelated commit changed inlining; then the linker picked the wrong destructor and every daemon crashed at start. A second pair (`Session`) was latent. `scripts/lint.sh` now rejects a type name that two headers in `src` define.
