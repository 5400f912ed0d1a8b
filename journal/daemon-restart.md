# Restarting a crashed daemon

## Problem

After a crash of the daemon, the supervisor aborted the connection. Jobs got `ENOTCONN` until someone
remounted, and descriptors and containers' bind mounts stayed dead even then. A fenced node already rejoins
under its mount, so the task was to give a new process what the session knows at a rejoin.

## What must survive

| Option | Verdict |
|---|---|
| Nothing: derive the inode from the kernel's identifier | Identifiers are indexes of a dense table, also on mounts of 1.1.1. The new daemon would not know which files to protect, nor which descriptors have lost data |
| Periodic snapshots in the handover format | An inode that was looked up since the last one would be unknown, or worse, confused with the previous user of its identifier |
| The session's tables themselves in shared memory | Every container needs an allocator and offsets, a crash can leave them half updated, and their layout would bind the next release |
| **A flat mirror, written before each reply** | Chosen. Each update is a few ordered stores, and the content is consistent after any of them |

The mirror follows `SharedState` in the same memory file. 1.1.1 passes that file on and accepts any larger
size, so no handover message changed. Each successor rewrites the mirror after the commit and tags it with its
layout and its handover count; a supervisor restarts nothing without a matching tag.

Cost: no message, FUSE request, disk command or system call. One store per request; one cache line per entry
reply, open, release and forget; one more per new name; one hash lookup per write to a file that is not marked;
and one wakeup per 100 ms while some inode is marked. Memory is 128 bytes per inode with one name of up to
50 bytes. The mapping is a sparse 6.5 GB.

Names are mirrored because the kernel keeps an idle inode, and with it an unlinked file's space, until its name
is invalidated. Pruning at the restart instead needs Linux 6.18, and misses the files that are open then.

Volatile changes are marked by the FUSE layer and unmarked by a poll. A callback from the log at each commit would
be exact, but puts the mirror into the commit path. Marking every write without asking the filesystem would fail the
descriptor of each log writer, although its writes are durable by default.

## Requests in flight

A resent request that is repeatable is executed again, and a change [is finished once](interrupted-calls.md). The new
daemon joins only after the old lease, so a forwarded write cannot follow its own failure. If a resent request is
running at the next crash it may be the cause, and the next daemon fails all resent requests, [except after a `SIGKILL`](bugs/second_crash_fails_waiting_call.md).

Before Linux 6.9, the plan was to give each daemon a clone of `/dev/fuse`, whose release fails its requests. Two
things spoke against it: a mount of 1.1.1 has no clone, and a daemon with a thread that is blocked in an invalidation
never releases its files, because the thread waits for one of those very requests. So the supervisor clones only
after the crash and closes the original, and first answers the 131,072 identifiers around the last one read with `EIO`.

The same blocked thread keeps the daemon's port, control socket and claim of a block device. Giving the worker
threads a descriptor table of their own would avoid that, but `syslog` keeps its descriptor in a global. So the new
daemon tries to join regardless, and fails the waiting calls if it is still not a member after 10 s.

## Counts

`SIGKILL` mostly takes effect at the return from a system call, so a FORGET that was read but not counted is no rare
case. Counts are written so that they err upward. `CountReconciler` asks the kernel about each inherited inode whose
count stays above 0 after a FORGET, and drops its reference. A resent RELEASE is recognized by its identifier.

## Backoff

A daemon that starts late leaves dirty pages undropped and calls without a timeout. So it starts at once, and
only its join backs off (`RestartPolicy`).

## Results

`FAULTS=crash` with 6 nodes for 150 s: 20 crashes, 205,000 checked calls, no wrong answer and a clean fsck. A first
crash stalls its node for 3.5 to 4.1 s, nearly all of it the wait for the old lease.

`DaemonCrashTest` caught five planted bugs: executing resent changes, ignoring unwritten data, dropping barred
processes, dropping unreported errors, and never reconciling counts. Its first test of a blocked thread used a directory
lock and blocked nothing; a truncation that withholds a write-back does.
