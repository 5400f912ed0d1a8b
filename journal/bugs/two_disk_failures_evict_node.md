# Two failures of a disk path in close succession can evict a node

**Found by:** A model that ran [simulator seed 7322](simulator_seeds_on_small_volumes.md). Another model traced the cause.

**Symptom:** A node is evicted as `slow_disk` after two failures of its disk path, although the [rules](../../docs/design/slow-nodes.md#lag) take three. It loses its file locks and rejoins.

**Cause:** The rules assume that the heartbeat after a failure follows within 0.5 s. If heartbeats have overlapped, `HeartbeatWriter` first waits 1.125 s and reads the latest one back.
The judge samples every 0.5 s, so it can observe a period of 1.5 s, and counts that as a further severe lag.

Seed 7322 now has another schedule, so this cause is inferred for it. It was observed in simulations of four idle nodes, in which a member or the coordinator had random failures:

| Failures | Runs | Evictions | Largest score of an observer, of 7.5 s |
|---|---|---|---|
| One of 2.5 to 13.5 s | 1,200 | None | 4.2 s |
| Two of 2.5 to 7 s, at most 2 s apart | 1,731 | One: a coordinator that lacked the disk for 11.1 of 11.9 s | 7.5 s |

**Fix:** None was tried. The writer's wait protects its lease, and a higher limit would delay the eviction of every slow node, which P5's bound includes.

**Test:** `LagJudgeTest.TwoFailuresWithOverlappingHeartbeatsDoNotEvict` is the expected failure.
