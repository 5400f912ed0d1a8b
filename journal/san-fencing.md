# Fencing on a SAN: five faults

The sources read were those of Linux 6.1.197 (`target_core_pr.c`, `scsi_lib.c`, `scsi_ioctl.c`, `dm-mpath.c`)
and `target_core_tmr.c`. The text of SPC-4 was not available; LIO quotes the clauses that matter. Four faults
have a scenario of `san-test.sh` that fails with release 1.1.1. No fix adds a command while nothing fails.

## LIO under another name (`slow-write`)

`vendor_id` is writable, and so are the product and the revision, so any fingerprint can miss. Every SCSI
target now gets the LIO sequence. SPC lets the holder preempt itself, and a conforming target then aborts
only the holder's commands, of which none is running. The cost there is three more commands per victim, the
registration of the coordinator's other paths, and its own I/O waiting meanwhile. It has run only on LIO.

## A path that is down during a join (`stale-key`)

The path keeps an earlier key of its host and accepts writes under it.

| Option | Result |
|---|---|
| The node preempts the key that it has replaced | Fails if two joins see disjoint paths, or one is interrupted |
| A hash of the host in the key | Misses keys of 1.1.1, of `mkfs` and of a renamed host |
| READ FULL STATUS | Each Fibre Channel port has its own name |
| Admission waits until every other key is proven alive | Every join waits for every failure in progress |
| Fencing preempts every key that no member has | Chosen |

That also hits nodes that wait for admission, which now register a new key within the same join. The earlier
key can also be that of a dead member that is not evicted yet. A member whose heartbeat has the epoch of the
victim's admission ran after the victim took the host lock, so it is on another host; the replay waits for
the others. A successor does the same before it reads the view, because the deposed coordinator could write
one. A cold start cannot delay its first view for a thousand preemptions, so it rewrites both copies afterward.
The cost is one READ KEYS and one read per recovery, and one more view per cold start.

## One lost heartbeat command (`LostHeartbeatTest`)

Heartbeats were sequential, and the kernel repeats a lost command after 30 s. The first idea was to issue
the next one anyway and renew the lease with it. That is unsafe. If heartbeat k has landed and only its reply
is lost, its repetition restores k. An observer that saw k before, and nothing in between, dates the last
renewal too early, and replays under a valid lease.

| Option | Result |
|---|---|
| A shorter SCSI timeout | Changes the host's configuration, and escalates to resets on a slow array |
| Heartbeats through `SG_IO`, which never repeats | Needs threads and path selection, and no longer tests the path of the data |
| Always wait a whole lease after the preemption | 3.4 s more for every crashed host |
| A second sector per slot | The layout has none |
| Overtaking heartbeats prove life and renew no lease | Chosen. Safe with a coordinator of 1.1.1 |

The node stays a member and keeps its locks and orphans, but its calls stall until the command completes.
Overtaking starts only when the lease has lapsed. Starting after 1 s would keep a disk with 1.2 s of latency
from ever renewing it.

## Failed paths first (`failed-path`)

A path that the map has failed stays `running` in sysfs until its session times out, and paths were tried in
the order of their names. The port now reads the status of the map, and remembers paths that did not answer.
Queries time out after 7 s, the minimum of `SG_IO`, and one precedes each preemption. BUSY, TASK SET FULL and
TASK ABORTED are retried without limit. So is a confirmation that reached no path, which used to fence the node.

## An offline device (`offline`)

`scsi_device_state_check` fails every command with `EIO`, as does a map without paths. Reading sysfs would
need a case per transport. Instead a read at the other end of the device follows each `EIO`: if it fails too,
the device is unreachable and the attempt does not count. A deleted device has the size 0 and fails as
before, so that the rejoin opens its successor; that case has not been run.
