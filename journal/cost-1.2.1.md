# What the fixes of 1.2.1 cost, and which checks have run

Each file in [bugs](bugs) has the cost of its own fix. [Benchmarks](benchmarks-1.2.md#release-121) has the method and the last
comparison of the main job. Two earlier ones had almost no steal, so they separate the costs better:

| Three runs each | Scratch p50, ms | Scratch p99, ms | CPU of a run, s |
|---|---|---|---|
| 1.2.0 | 1.7, 1.4, 1.5 | 40, 31, 53 | 1,083, 911, 892 |
| `4a417f3`: most fixes, without durable metadata | 1.5, 1.6, 1.5 | 40, 118, 44 | 931, 938, 945 |
| 1.2.0 | 2.0, 1.7, 1.5 | 74, 44, 89 | 1,196, 981, 948 |
| The first version of [durable metadata](bugs/failure_undoes_chmod.md) | 3.6, 4.4, 4.2 | 123, 242, 266 | 1,075, 1,168, 1,134 |

All twelve held the rate without an error. So nearly the whole cost is the commit of each create and unlink. The p99 of a frame rose from
1.0-1.4 s to 1.4-1.5 s with `4a417f3`, probably because a commit now writes its blocks first.

In the last comparison, the host took 35% of the CPUs during one run of 1.2.1, which then reached under half the rate. No run of 1.2.0 had
that much steal, so it does not show whether 1.2.1 degrades sooner. It was not repeated.

Single runs of the first version of durable metadata on a busy machine, by an independent tester, a model:

| Case | 1.2.0 | Durable metadata |
|---|---|---|
| Scratch files/s of 2 nodes in one directory | 2,347 | 781 |
| Median `fsync` of a shared directory with 100,000 entries | 0.1 ms | 10 ms |
| `fsync` of a directory while a peer is paused | 0.5 ms | 5 s |

## The later fixes

`9cc3681` adds the scratch journal, the tags of peer frames and the checks of name changes, among others. It alternated with `bc3c007`, by the same method.
No call failed, and each `fsck` was clean.

| Three runs each | Scratch p99, ms | User time per scratch file, us | Steal, s |
|---|---|---|---|
| `bc3c007` | 55, 166, 729 | 562, 657, 746 | 2, 248, 339 |
| `9cc3681` | 166, 1,032, 143 | 698, 835, 643 | 4, 336, 1 |

In the three runs with almost no steal, the p99 rose from 55 ms to 143 and 166 ms, and the user time by 14% and 24%. One run is a weak baseline, and the
cause was not isolated.

## Checks

- Of the 30 older reproducers, 29 passed on `5aaba9b`, before durable metadata. `bulk_write_latency`, which measures speed, failed as on 1.2.0.
- Independent testers, all models, tried to break each group of fixes, and found regressions in most. Some
  later corrections were only read.
- Many new C++ tests have not been run without their fixes. The scenarios were seen to fail by their finders.
- No test covers the wait for a stopping member's closed log (`cbca819`).
- Mixed-version runs and the chaos runs that passed [used 4 nodes](checker-exemptions.md#runs).
- One of two chaos runs with 64 nodes [failed](bugs/chaos_run_stalls_opens.md).
- Under ASan and UBSan, 2,561 of the 2,563 tests other than scenarios passed. One found a [use after free](bugs/version_preparation_outlives_locks.md).
  `StreamLanesTransferDataAcrossARestart` timed out twice, probably because it is too slow there to count as a stream.
- Not run on 1.2.1: seed 999 and a new one, the loss of 50 of 1,000 nodes, ThreadSanitizer, the fuzzers and `make test-package`.
