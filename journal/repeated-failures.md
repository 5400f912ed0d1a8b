# Failures that end just before their timeout

**Problem.** Each link failure started the 15 s timeout anew, which had two effects:

- Simulator seed 29602 stalled a call for 33.8 s. An isolation of 14.4 s healed, and a partition of
  other nodes began 135 ms later, before the link had reconnected.
- On real mounts, a node that was isolated for 10 s of every 10.3 s was never evicted, and blocked the
  files that it shared for 48 of 56 s.

The heartbeat sector could not change, so the coordinator had to work from the durations that it
already receives. The rejected options were rejected by reasoning and not built.

| Option | Result |
|---|---|
| A shorter timeout | Rejected: two failures still add up, and single ones evict sooner |
| A sum per link only | Does not help seed 29602, whose two faults hit different links |
| A sum per link that evicts at 15 s | Rejected: two isolated nodes share one link, so the second would be evicted after 2.5 s |
| One decaying sum for the cluster | Rejected: a slow decay evicts for unrelated faults, and a fast one misses a node that fails for 10 s of every 14 s |
| A sum per link that evicts at 30 s, and the length of an outage of the cluster | Chosen |

The outage rule waits until the current failure is 7.5 s old. Members test all their links only after
5 s, and a link counts after 2.5 s more. With a younger failure, the coordinator could take itself for
the cause of a partition. Losses of the disk add up in the same way, since they stall calls too.

What each rule gains by itself, in `RepeatedFailureTest`:

| Case | Link rule only | Outage rule only |
|---|---|---|
| A second failure right after one of 13.5 s is recovered within 26 s of the first | No | Yes |
| 10 s of every 10.3 s is evicted by the third failure | No | Yes |
| 10 s of every 14 s is evicted | Yes | No |
| 4 s of every 5 s is evicted | Yes | No |

**The simulation's eviction checker** had to learn both rules. It keeps upper bounds of the two sums,
from the faults that it injected, and allows an earlier eviction only if one reaches its limit. The
probe `eviction.allowed_by_earlier_faults` counts those cases: 676 faults in seeds 1 to 12,000, which
all passed, as did 4,000 schedules of `RandomFaultTest`. A planted bug that evicts too early after a
previous fault fails 2 of 1,200 seeds.

On 8 real mounts, the node that is isolated for 10 s of every 10.3 s was evicted 29 s after its first
isolation. It rejoined in a gap, and was evicted again 23 s later.

**A failure that ends as it becomes due.** In seed 12328 the isolated coordinator evicted a healthy
member. Links recover one by one, and heartbeats report that up to 0.5 s late, so one link was left and
the tie went against the other end. Postponing the eviction while links recover was rejected without a
trial: a flapping link could extend the stall. A tie now goes against the end that had more failed links
in the last 2.5 s. A link that fails for longer than that after the others counts as a failure of its own,
which can evict either end.

**Left open.** Failures of under 2.5 s never add up, because a saturated machine produces them too.
[Two failures](two-failures.md) extends these rules to the coordinator.
