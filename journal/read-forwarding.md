# Logs that all nodes read and append to

## Problem

A node that read a log stopped forwarding its appends, so each append moved the lock: 140 to 230 per second on 64 nodes. Under
protocol 1.2 each of those also sent its size to every watcher. Even without readers, nodes noticed the contention only after the lock
had passed through all of them. In the simulator, that first round took 40,160 size updates with 200 nodes.

## Steps

`bench append` and `append-follow` with 64 mounts on one 8-core VM. The ranges are those of runs of 4 s that alternated
with the neighboring row, except for the single values and the second row, which are from runs of 10 s.

| Variant | Appends/s | With followers: appends/s, median of a follower in ms | Longest append in ms |
|---|---|---|---|
| 1.1.1 | 16,655-18,718 | 467-712, 130-178 | 201-363 |
| 1.2 before | 10,158-13,620 | 143-233, 221-406 | 272-449 |
| Appends stay forwarded after a read, and the server's own join its batches | 9,587 | 2,896, 14 | 322 |
| An append leaves the lock queue after 20 ms | 8,588-15,751 | 3,410-4,999, 13-15 | 30-65 |
| Commits overlap the wait for appenders, for at most 2 ms | 10,977-15,187 | 4,647-4,677, 14 | 28-69 |
| That wait grows with their number, and reads and stats are forwarded | 12,250-18,733 | 4,219-5,464, 6-8 | 30-54 |

- Most of the gain needed no forwarded read, since PR requests are granted together. Forwarded reads halve the latency of a follower,
  and cut the lock messages of 320 rounds on 16 simulated nodes from 1,484 to less than 20.
- A fixed 2 ms expired while the server was still sending 63 replies, and each late node then cost two more messages.
- The overlap gains about 7% in the medians, which is within the noise, and doubles the commits on 12 nodes.
- The rate without readers stays at about three quarters of 1.1.1, with 2.1 messages per append. The CPUs are 44% idle: a reply must wait
  until every other appender is back at the server, or its next position would be wrong, so the groups cannot overlap freely.

## Correctness

No lock of the sender covers a forwarded result. Attributes therefore get no timeout, and are dropped if the sender knows a newer
version, since the kernel stores the size of any reply. That version exists only for open files. A page fault takes the lock,
because an overwrite sends no size and only the loss of the lock drops pages.

## 1,000 nodes

`DISABLED_ThousandNodesStayFarBelowTheStallLimit`, at the fourth row above. Each figure is for two rounds of append, `stat` and `read` on
every node, the first rounds included. The simulator charges no CPU time, so the counts matter more than the times.

| Descriptors | Size updates | Lock messages | Batches | Longest round |
|---|---|---|---|---|
| Reopened in each round | 4,966-6,653 | 29,664-72,506 | 7-8 | 32 ms |
| Open | 5,994-6,993 | 18,418-24,930 | 5-6 | 30 ms |

## Planted bugs

A directed test fails without the timeout in the lock queue, without the refusal for writable pages, and without the lock for a page
fault. The server's check of its lease and the sender's check of the version have no such test.
