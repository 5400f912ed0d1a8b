# Upgrading from 1.2.1 to 1.3.0 under load

**Problem.** No rolling upgrade of 64 nodes had [reached the finalize](separate-machines.md#rolling-upgrade-of-64-nodes), since the history beside the main job
overloads 1.2.1. The [run](../docs/development/bench.md#rolling-upgrade-run) can now omit the history, and continues to disk format 2 and `upgrade cluster`.

## Runs

Each ran once, on 32 cores beside builds and tests, with `-O2` and no profile. The binary preceded the last fixes of the release, and had the longer drain described below.

| Run | Result |
|---|---|
| 8 nodes, 400 files/s, history | Stopped: the conversion ended before the kill, which waited for 30% in another node's status. The kill now follows the coordinator's log line by 0.3 s, so it comes early in the conversion |
| 16 nodes, 300 files/s, history every 1 s | Passed, without a violation. The longest call took 4.1 s |
| 64 nodes, full main job at 5,000 files/s for 628 s, no history | Completed every step, but **failed the check of the logs** |

On 64 nodes, all 192 changes between the releases succeeded at the first attempt ([pauses](../docs/handover.md#pause)). Calls failed only on the killed node, and the
longest took 4.9 s. All 192 orphans were intact on every other node, the tree of 22,000 entries compared equal, and `fsck` was clean. The conversion took 15 s with the kill.
`upgrade cluster` stopped when it reached the crashed node, 64 s after the crash, and its repetition completed.

Within 0.7 s of taking over, three daemons of 1.2.1 each logged `cannot open inode ... through the mount to lower its cached size`. The farm saw no wrong data. That was not traced.

1.2.1 also took over, live, a mount of format 1 that 1.3.0 had created, both with `max_protocol=1.2` and after a rollback.

## A node whose requests are always slow

48 threads truncated 8 files from 6 nodes with a round trip of 200 ms, which gave a median call of 2.4 s. Many threads on one file
did not reproduce the fault, presumably because the kernel sends their requests one at a time.

| Longest drain | Result, one run each |
|---|---|
| 1.2 s | Gave up after 43 attempts and 63 s |
| 4.8 s, reached in two further attempts; still 1.2 s for the suspension | Succeeded in attempt 38, after 68 s, with a pause of 5.1 s and no failed call |

The drain of 4.8 s came too late for the release, and only moves the limit. A longer drain was not tried, since it stalls all callers of the node.
