# Scheduling requests: rejoins, outages, signals and memory

## Problem

The FUSE session held the lease check, the repetition after a rejoin and the references. The simulator had
its own copy, so no seed ran the real code. Release 1.1.1 had four faults there:

| Fault | 1.1.1 | Now |
|---|---|---|
| A failed `add_reference` was only logged | 4 of 2,000 open files freed | 0 |
| The whole disk pauses for 45 s | Writes fail with `EIO` | None fails |
| `SIGKILL` of a waiting process | 29 s | 0.5 s |
| 2,000 writes of 1 MiB during a disk pause of 2 s, twice: peak and later resident size, with 256 MiB of cache | 3,257 and 3,257 MiB | 504 and 246 MiB |

Each figure is one run. `src/frontend` now has that logic, and both mounts use it. The cost on the main job is no
message, FUSE request or disk command; two pooled coroutine frames per request, one pointer copy per `co_await`, and
2.5 timer wakeups per second.

## References

| Option | Verdict |
|---|---|
| End the incarnation, or retry before serving | One bad sector would block the whole mount for good |
| Serve, and retry in the background | Another node can free the file meanwhile |
| The same, holding the open lock, which needs no disk | Chosen. The rejoin waits up to 10 s, so that transient errors reach no caller |

## Telling an outage of the disk from an eviction

A node without the disk cannot read the view. Waiting whenever the incarnation lives would hang an isolated node.
Asking only the coordinator fails when that dies during the outage. So a node whose lease has lapsed probes up to eight
members: those that evict it drop its link. It waits while a majority, itself included, still answers. This needs no
new message. Dead processes do not count.

## Signals

The kernel sends one INTERRUPT, for the first signal of any kind, and then waits (`request_wait_answer()`). Answering
each with `EINTR` would break programs with timers. So the session reads `/proc/TID/status` of interrupted requests
twice a second. Testing only for `SIGKILL` misses a `SIGTERM` that follows a handled signal, and the signals that dump core.

Answering a change that has started is the hard part. If it lands after its process was reaped, it can overwrite the
work of the job's next attempt, or of the next holder of a file lock.

| Option | Verdict |
|---|---|
| End only calls that have not started | A writer stays unkillable during an outage |
| Hold back later local calls and lock releases | Does not order the change against other nodes |
| Destroy the task | The filesystem is not safe against that |
| A flag that the task inherits, tested where a change has all its locks | Chosen: the change precedes every later call, or has no effect |

A forwarded write stays valid until its sender's lease ends, so the reply waits for that time. The timeout of 30 s uses
the same flag. An abandoned request used to defer every FORGET; it now pins only its own inodes.

## Memory

| Option | Verdict |
|---|---|
| Splice writes into pipes | The kernel copies user pages into the pipe (from memory of `fuse_copy_page()`, not tried) |
| Short writes, or a spill file | Visible to programs, or blocks the event loop |
| Stop reading at a limit | Deadlocks: an invalidation waits for the page of an unread READ |
| Stop reading, but go on when an invalidation may be blocked, or after 20 s without progress | Chosen |

The first version kept a killed process from exiting, because its FLUSH was unread. A kill now lifts the limit for 2 s.
While the node cannot serve, a marker in the kernel's queue every 0.5 s dates the unread requests, whose timeouts otherwise ran in turn.
A write below half a buffer is copied once eight buffers are in use, so small writes do not reach the limit.

## The model of the kernel's caches

The model checks the contract between the filesystem and `KernelCache`, not the FUSE code below it. It caches all that the
contract permits, and drops the least. Before the hints changed the seeds, ignoring `revoke_attributes` failed the 3rd
seed tried, `revoke_name` the 9th, `revoke_entries` the 49th and `drop_idle_references` the 3rd. Seed 139 showed a fault of
the model: it kept the names of a forgotten directory. No seed found a fault in the filesystem, or a hint that affects a result.

Reads are now repeated after a rejoin in the simulator too. Such a call used to be recorded as interrupted, and so was
exempt from the limit of 30 s. It still is, as a call of the failed node, but its result is now checked.
