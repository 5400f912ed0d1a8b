# Forwarding the writes of a contended file

**Problem.** Each append to a shared file moved its lock: a commit, a home write, and on the next node
a read of the inode and of the last block. 64 nodes reached about 240 appends/s against a target of
5,000. After a fault, the calls that had piled up on a shared log drained at that rate
(`fault-audit.md`).

## Choices

The rejected options were rejected by reasoning and not built.

| Problem | Rejected | Chosen |
|---|---|---|
| Who serves a file | The current EX holder, as designed: senders must find it, and every `open` takes its lock away, so the role would end with each append of the farm. A node elected through a second lock: one more lock and failure case | The master of the inode's lock. The view names it and excludes suspects. It takes the lock like any writer, so two servers at once are harmless |
| Whether an unanswered append was applied | Comparing the file's content: others may have written or truncated it. A new log record or inode field: it needs a disk feature flag, which forbids a rollback. Reading the dead server's log: it is trimmed, and its slot is reused. An attribute of the file itself: it takes the user's attribute space, and stays visible to older releases | Receipts in an orphan of the server, in the transaction of the data. The sender's open lock keeps it, and the existing reclaim frees it. It costs one more block per commit |
| A request of a dead sender arrives late | The server's view alone: it can lag, and the write would then follow another node's `flock` | A deadline at the end of the sender's lease, converted to the server's clock |
| A live upgrade of the server | Saving its queues: a new handover format, which a 1.0 binary could not read | It answers everything first. Senders use the lock meanwhile |
| When to forward | Always: a single writer would pay a round trip. Whenever the lock is not cached: a node that reads and writes would lose its cache with each write | For 1 s after the lock was lost within 100 ms of a write, unless the node reads the file |

The server holds the lock during its commit, so batches of one file do not overlap. Otherwise a local
reader could see an append that a crash undoes and the sender then repeats at another offset.

## Measurements

64 mounts on one virtual machine with 8 cores, 0.5 ms disk latency and 0.2 ms network round trip. One
binary ran under both protocols, alternately, so the difference is forwarding alone.

| Measurement | Protocol 1.0 | Protocol 1.1 |
|---|---|---|
| `bench append` for 10 s, appends/s | 242, 269, 226 | 22,451, 24,150, 21,258 |
| Its median latency in ms | 266, 238, 283 | 2.5, 1.9, 2.8 |
| Its p99 in ms | 340, 250, 369 | 10.0, 22.3, 6.5 |
| Seconds to finish 1,008 calls of `open`, append and `close` that waited for a paused holder | 4.20, 4.14, 4.15 | 0.36, 0.36, 0.38 |
| `bench farm --scale 0.25 --rate 200`, median of appends in ms | 4.7, 4.4, 5.1 | 5.3, 4.0, 5.5 |
| The same, p99 in ms | 311, 52, 336 | 336, 44, 207 |

The slowest append under 1.1 took 330 to 380 ms, about one pass of the lock through all 64 nodes,
which is how they first notice the contention. Without a fault the farm's logs have no queue, and its
figures are within the noise of a saturated machine.

A first attempt to show the convoy isolated 15 nodes for 10 s under the farm. It showed nothing, since
so many losses stall every lock and the calls then queue everywhere.

## The deadlock that the simulation found

38 of the first 2,000 seeds hung, and none of the 32 default ones. A sender learned of a receipt file,
was delayed until the server had closed and freed it, and then took the open lock of the free record.
The server held back its reply until it had a new receipt file, for which it had claimed that same
record. It now answers such a request at once.

## Checking

The linearizability search cannot order many concurrent appends that nobody reads, so the logs of the
simulation have their own checker, which takes the order from the final content.

One rule of the search had to change. An interrupted write used to take effect before its
interruption or never. A forwarded one can be in transit when its node dies, so writes of up to 64 KiB
now have until the end of the lease. `docs/promises.md` lists that as a limit.

| Planted bug | Failing seeds of 100 | A directed test fails |
|---|---|---|
| No receipt | 7 | Yes |
| Receipts in the transaction after the data | 4 | Yes |
| Receipts dropped without an acknowledgement | 1 | Yes |
| A missing receipt counts as applied | 32 | Yes |
| Reply before the commit | 19 | Yes |
| No drain before a live upgrade | 61 | Yes |
| The deadlock above | 1 | Yes |
| Lock released before the commit | 0 | Yes |
| No deadline | 0 | Yes |
| The sender does not hold the open lock | 0 | Yes |
| The sender does not commit its own log first | 0 | Yes |
| Receipts read after the eviction instead of the replay | 0 | **No** |
| No wait for replies before a rollback | Not in its schedule | **No** |

The last two are second lines of defence. A dead server normally holds the lock of its receipt file
until its replay, so the early read needs a master with an outdated view as well. A version change
drains the transport by itself, and the server answers under either version.

After the fix, 4,800 further seeds passed, 1,800 of them with live upgrades. So did a chaos run of
200 s on 64 real mounts (seed 11, `SCALE=0.1`, `RATE=200`, 8 cores), whose longest call on a node without
an outage took 26.5 s.
