# Live upgrades of 64 nodes to 1.3.1

One run for each release, with `ba33eed6` on 32 otherwise idle cores. The cluster started on disk format 1 with the old release, under `bench farm --rate 5000`
and `bench history --interval 2s`. Each node got `upgrade node` in turn, followed by `upgrade finalize` and `upgrade finalize --format 2`.

| From | All nodes upgraded after | Scratch files/s, per 5 s | Longest call of the farm |
|---|---|---|---|
| 1.2.1 | 92 s | 4,942 to 5,048 | 626 ms |
| 1.3.0 | 83 s | 4,943 to 5,061 | 464 ms |

No call failed, the history had no violation, no node logged a warning, and `fsck` was clean.

The history ran at a twentieth of its usual rate, since that [saturates the CPUs](overload-1.3.1.md). The runs had no rollback, downgrade or fault.
`scripts/rolling-upgrade-run.sh`, which has those, passed from 1.2.1 on 6 nodes. On 64 nodes it was stopped after 27 upgrades beside other load, and it has not completed from 1.3.0.
