# Two failures within 30 s

**Problem.** Only the coordinator timed the heartbeats of members, in its memory. If a lock holder lost its
disk at 0 s and the coordinator at 14 s, the takeover came at 29 s and the eviction at 44 s. A live upgrade
of the coordinator restarted the timeouts in the same way. Carrying the timeouts over is not enough: the
coordinator's own 15 s already end at 29 s, and at 34 s if it fails during the first recovery.

The rejected options were rejected by reasoning and not built.

| Option | Result |
|---|---|
| Every member reads every heartbeat | 1 GB/s of reads with 1,000 nodes |
| Timeouts in the view | A commit and a message to every member for each missed heartbeat, and a new protocol version |
| Shorter timeouts for every failure | A path failover of 8 s would evict its node |
| The coordinator appends its observations to its heartbeat | Chosen. Members read that sector anyway, and 1.1.1 ignores the trailing bytes |

The heartbeat has the age of the current outage and the 8 longest silences. A silence names the heartbeat
that was seen, so a member that has recovered inherits nothing. Inherited times never shorten a lease wait.
Only watchers inherit, and only from the watched node: a cycle would keep an outage alive, since each hop
adds up to 0.5 s to its end. The same record is a section of the handover.

Members now apply the outage rule (20 s, once the failure has lasted 7.5 s) to the coordinator. By the
budget, that leaves one case: an isolated node is recovered at 19.2 s, and a second isolation just before
would end at 19.2 + 7.5 + 0.8 + 3.4 = 30.9 s. So a pending recovery counts as part of the outage, and after
one the minimum is 4 s. The 7.5 s exist because members test all links only after 5 s; in that state they
do so at once.

`TwoFailuresTest`, 304 runs on 6 simulated nodes, longest stall in seconds. The limit of the test is 29 s.

| First failure | Then the coordinator | Then another member | Upgrade, then the coordinator | Coordinator, then its successor |
|---|---|---|---|---|
| Disk | 24.6 | 23.9 | 25.7 | 24.5 |
| Network | 27.1 | 26.5 | 27.1 | 26.9 |

On 5 real mounts, the longest of 14 combinations took 25.8 s.

The first version of the test had a holder with clean data, which gives up its lock without the disk, and
measured no stall at all for two losses of the disk. It now writes just before it fails.

**Cost.** No message and no disk command while nothing fails. A recovery that never ends keeps the outage
open, so every further failure then evicts after 4 s. A coordinator of release 1.1.1 publishes nothing.
