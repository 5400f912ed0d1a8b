# Compatibility in release 1.2

## Tagged handover sections

Format 1 is one sequence of values, so every private struct in it was frozen: one more field meant a new
format and a second codec for the way back.

| Option | Outcome |
|---|---|
| A new format per change | Every component would test format numbers, and parallel changes would compete for them |
| A tag per field, as in protobuf | A tag and a branch for each field of up to a million inodes and locks, inside the pause. Not measured |
| Length-prefixed sections | A section inside another one would belong to its parent's layout, and be lost with it |
| One buffer per section, joined at the end | Copies the whole state once more, inside the pause |
| **One buffer and a trailing list of fragments** | Chosen. A section can start anywhere, nothing is copied, and a message still begins with its format number |

The cost is 17 bytes and the tag per fragment, and one branch per value that is read. The same calls
write format 1, in which they emit no list and leave out the sections that it lacks.

## Retiring protocol 1.0

Protocol 1.1 changed only messages and lock values, so a stopped volume differs in nothing but the version
in its view.

| Option | Outcome |
|---|---|
| A `migrate` command, or a step of `fsck --repair` | A site that loses power during its upgrade would not mount without an operator |
| Raise the version in the last view of the cold start | Other joiners would see views of version 1.0 being committed, which is how a running 1.0 cluster looks |
| **Raise it in the first view of the cold start** | Chosen. Only between the change of the reservation and that view is the volume active at 1.0, and the new holder tells that case apart |

The volume goes to 1.1 and not to 1.2, so that 1.1.1 can still mount it and roll it back.

Without the gates, a version change no longer waits for forwarded writes, and a growth no longer refuses
it. Both existed only so that a node of protocol 1.0 never received their channels.

## The exit of the old daemon

One of 778 upgrades ended in an abort. After the commit, the daemon closed all its descriptors, so that
its peers would not wait until the kernel had freed its memory. Its worker threads were still running, and
one that finished failed the check of `eventfd_write`. Any other descriptor of a worker had the same fault.

Ignoring that error would have left the others. Joining the workers can take as long as a blocked
invalidation, which the new daemon must first unblock. So the daemon now closes nothing, and calls
`shutdown` on the connections of its reactor. `PredecessorExitTest` repeats the write of a worker just
before the exit. It costs the main job nothing.

## Counters

`malloc` and `pthread_create` are wrapped by definitions in the executable, because `--wrap` and a
replaced `operator new` miss the calls of other libraries. The counters are thread-local integers, so the
load generator, which is the same executable, shares no cache line for them.

First readings, on a busy machine and before any work on the budgets:

| Run | Result |
|---|---|
| `measure-serial-waits.py`, release 1.1.1 | 9.7 round trips and 6.5 disk commands. With an `fstat` before each read, 10.6 and 6.6 |
| 8 nodes, `--scale 0 --rate 1000`, per scratch file | 135 frames, 73 `malloc` calls, 8.8 FUSE requests, 16 loop iterations, 1.21 disk commands, and 5.9 lock messages: 3.0 for buckets, 1.0 for inodes and open locks, 1.6 without a single lock |
| The same with one process per mount | 4.7 lock messages per file |
| 8 idle nodes under the sampler | 400 `malloc` calls and 128 frames per node and second. At 64 nodes and 10,000 files/s, that is 2.6 and 0.8 per file |
