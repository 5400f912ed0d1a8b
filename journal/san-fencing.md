# Fencing on a SAN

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
| Overtaking heartbeats prove life and renew no lease | Safe with a coordinator of 1.1.1, so protocol 1.1 does that. Calls stall for 27 s |
| A flag in the view before the first such renewal | A new view format, and a commit during the fault |
| Renew once the heartbeat has stayed on the disk for 1 s | Chosen for protocol 1.2. Calls stall for 1.6 s |

The writer reads its sector back after that second. An observer whose reads are at most 1 s apart has then seen the
heartbeat, and after a longer gap it assumes a renewal 1 s before the end of the gap. `RepeatedHeartbeatTest` finds a hidden
renewal if either half is removed. A cold start of more than 64 members has such a gap, and takes 2.4 s longer.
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

## Two hosts with one initiator name (`cloned-host`)

A clone's first session has the identifier of the original's, and so its registration. The join would replace the key of a
live node. It now first asks whether a key of a member at another address is its own, by registering each as itself, and
refuses if that member's heartbeat changes within 5 s. One command settles that for an unregistered SCSI path.

With another session identifier the registrations are separate, but LIO keeps one write permission per name
(`DEF_PR_REG_ACTIVE`). READ FULL STATUS shows those keys. Comparing the key lists before and after the registration would be
simpler, but evicts the original and misses this case. [Concurrent joins](bugs/cloned_hosts_join_together.md) need two more checks.

## Force unit access (`volatile-cache`)

The documented requirement was too strict: Linux follows a write with a flush if the device lacks force unit access. It sends
neither if `queue/write_cache` says `write through`, which an administrator can set, and which is outdated if the cache was
enabled after the scan. Only then does the join ask the device.

## An interrupted preemption

From reading, a repetition seemed not to wait for a write that the first preemption had taken off LIO's list. That was wrong:
it waits for `lun_reset_mutex`. The trial found another fault. With a write of 25 s, and the coordinator paused while it waited
for that, its successor replayed nothing, but **the target deadlocked**, with 1 CPU and with 4. The second preemption spins in
`__core_scsi3_free_registration`, under `dev_reservation_lock`, until the first drops its registration. The first needs that
lock to write the APTPL file.

| Option | Result |
|---|---|
| Wait until the first preemption has ended | No query shows a running one |
| Wait for a fixed time if the coordinator was fencing | Exceeds 30 s for two overlapping failures, on every target |
| A LUN reset first, which waits for the same mutex | Every contender would abort the commands of all hosts, also on arrays that do not need it. Not tried |

It is left as a fault of the target.
