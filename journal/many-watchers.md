# Costs of a file that every node has open

## Problem

Each writer sent its size to every watcher, so N writers needed N^2 connections, each with its own probes. Every watcher then read a
smaller size under a PR grant that listed N watchers. Slow watchers got the request again every 60 to 250 ms, and each view that finished
a recovery made every node read all its open files again.

## Options

| Cost | Option | Verdict |
|---|---|---|
| Connections | The master of the inode lock relays an update to more than 8 watchers | Chosen. It adds one round trip |
| Messages | The relay keeps one update in flight per file, and merges the others | Rejected. A watcher needs the lock to lower its size, and the next sender can keep that pinned until its own update is answered. The write server already merges appends |
| Repetitions | Repeat only after an upgrade of the watcher | Replaced by a simpler rule that also works under protocol 1.2: repeat early only if at most 4 are silent |
| Lists in grants | Send the changes of the list | Rejected. The master would need state for each former holder |
| | List at most 16 in a PR grant | Chosen. Only the check of `ETXTBSY` uses that list, and it then asks all nodes |
| Refreshes | Finish all recoveries in one view | Rejected. The slowest replay would hold the locks of all |
| | Refresh when the last recovery ends, or after 10 s | Chosen. The call whose size is missing has never returned |
| Backups in each view | Rank only the surviving backups and the changed members | Chosen. The result equals that of a full ranking |
| Slot headers | Read only the runs of unchecked slots | Chosen. It has no test of its count |

## Result

160 daemons on 12 cores of a busy machine, one run each. Every node has the file open with `O_RDWR`, each appends once, and six then shrink it.
The CPU time is that of all daemons, less their idle time. The changes were not measured separately.

| | Before | After |
|---|---|---|
| Sockets | 26,558 | 7,528 |
| CPU time per append | 100 ms | 57 ms |
| CPU time per `ftruncate` | 1,211 ms | 336 ms |
| Duration of an `ftruncate` | 281 ms | 250 ms |

The costs now grow with the node count:

| Nodes | Sockets | CPU time per append | Per `ftruncate` |
|---|---|---|---|
| 64 | 4,168 | 19 ms | 86 ms |
| 256 | 12,388 | 64 ms | 337 ms |

## What remains

- The main job reopens a log for each append, so it has few watchers and should gain nothing. An append without the lock in EX inspects its caller in `/proc`.
- Watchers with `O_RDWR` lower their sizes in turn, because each takes the lock in EX.
- The master scans all holders for each message. In `LockBenchmark.DISABLED_RevokesALockOfAllNodes` with up to 2,000 holders, that is a sixth to a quarter of about 100 us
  per holder, and less than one of its four messages costs on a socket. Counts per mode were therefore not built.
- On disk format 1, SCSI fencing preempts itself once per victim. Format 2 needs no such preemption.

A node with overdue calls now reads one failed log per 10 s instead of all. An NVMe host compares the host identifiers in the reservation report, instead of trying each key.
That follows the sources of the Linux and SPDK targets, and has run only against a mock. [A run of 1,000 nodes](separate-machines.md#a-collapse-without-a-fault) found larger costs than any of these.
