# Auditing the promises on real mounts

The audit checked the running system against P1 to P5 from outside, with POSIX calls and the nodes'
logs. Everything ran on one 32-core virtual machine that other builds and tests loaded at the same time
(load average 50 to 120 without this work), and each figure is from one run.

## Measuring the loss of a node

**Problem.** The farm's throughput says little about the stall targets: a thread that hits a lock of
the dead node blocks, soon all do, and the two targets (1 s without a conflict, 4 to 20 s with one)
become one number.

**Choice.** `bench node-loss` has one closed-loop client per class and mount, so one class cannot block
the other. The private class creates files, because work on cached locks would meet the target even
with a dead master. The shared class has 8 files per mount: with one file, the victim would hold its
lock in 1 of 64 runs. One setup (a million files, about 15 s) serves all cases, and the private class
replaces the resources that a victim takes with it.

Slowest operation on a survivor in ms, private / shared, with 64 nodes and 2.0 to 2.5 million resources:

| Loss | Before the mirror (da6608f) | After it (e0042af) | `mirror=all` (621d973) | Target |
|---|---|---|---|---|
| Killed | 2,981 / 3,199 | 54 / 3,172 | 69 / 3,293 | 1,000 / 4,000 |
| Coordinator killed | 3,250 / 3,524 | 51 / 3,158 | 134 / 3,134 | 1,000 / 4,000 |
| Paused | 5,573 / 5,822 | 448 / 5,777 | 565 / 5,843 | 1,000 / 7,000 |
| Isolated | 18,488 / 18,723 | 261 / 18,926 | 348 / 19,058 | 1,000 / 20,000 |
| 8 killed | 3,841 / 4,052 | **3,362** / 3,575 | 186 / 3,697 | 1,000 / 4,000 |

The default misses the private target for 8 at once, by design (see `lock-mirror.md`).

Private operations per 100 ms, from just before the fault:

```
killed, before     423 412 310 245 201 177  95 145 109  77  58  27
killed, after      447 445 439 313 421 408
paused, before     431 443 336 258 202 156 123  96  81  57  36  14
paused, after      449 423 276 208 182 235 399 402 399 410 421 406
isolated, before   442 427 336 287 235 218 182 104  73  60  43  27
isolated, after    417 418 379 325 342 433 436 434 431 436 436 431
8 killed, after    396 422 312  59   9   0 (for 3 s) 137 424 422
```

## The verdict of the chaos run

A node's errors are excused only in a round in which it was killed or its own log shows a lost
membership. That alone would excuse a system that evicts healthy nodes, so an eviction that no fault
explains fails the run too. `ChaosVerdictTest` makes each rule fail on synthetic reports. Two planted
bugs tested the whole chain:

| Planted bug | Result |
|---|---|
| Replay writes nothing | 30 failures within 20 s |
| No lease check in the FUSE session | **Passed** 90 s of pauses and disk losses |
| The same, after the two changes below | 1,161 stale reads and 420 missed synced writes in 70 s |

The second bug survived for two reasons. No fault cut a running node off from both disk and peers, and
with either of them it learns of its eviction before its lease ends. And every client of the history
writes, so on such a node it blocks before it can read anything stale. The `cut-off` fault and a client
that only reads close that gap; `NodeWithoutDiskAndPeersReturnsNothingStale` is the directed test, and
also fails with the planted bug.

One rule changed after a failure. At first a call of over 30 s was excused only if it ended within its
node's outage. At 64 nodes, calls that had waited through their node's eviction ended up to 27 s after
it. The rule now limits the time that a call waits while its node is healthy.

## Runs

All 14 runs with 3 to 48 nodes, 75 to 180 s of faults and a scaled farm passed (seeds 1 to 13 and 65;
seeds 1 to 9 precede the `cut-off` fault). The full farm on 64 nodes, with seed 64 and 120 s of faults,
found more:

| Run | Result | Longest call on a node without an outage |
|---|---|---|
| 1 | Failed: an unmount took over 60 s, and the history noticed a lost orphan 154 s late | 27.8 s |
| 2, instrumented | Passed; the unmount took 31 s | 29.7 s |
| 3, with one publisher per directory | Failed: 8 stalls of 30 to 40 s; the unmount took 5 s | 32.6 s |
| 4, with the stand-in at nice -10 | Passed | 19.3 s |

No run of an unmodified build returned a wrong byte, violated a history rule other than `stall`, or
left fsck unclean.

## Findings

**Publications of directory times accumulated (fixed).** The first guess for the slow unmount was the
orphan reclaimer, whose timeout restarts with each freed orphan. Timing each step showed 26 s in
`DirectorySharing::drain()`. A node started one more publication every 100 ms while earlier ones still
waited for the times lock, and each held the index lock in PR. In the simulator, on a 50 ms disk, a
`mkdir` then waited 13 to 17 s; with one publisher per directory it waits under 2 s.

**A node that was killed and restarted repeatedly stalled everyone (fixed).** Suspicion was kept by
node name. A restarted node joins before its dead incarnation is evicted, took over that entry, and so
cleared the dead one, which became a master again. Also, the first restart was a master at once, so a
second death during the first recovery was a double loss. With 8 nodes, private work stalled for 2,738
ms and was idle for 9.4 of 63 s; after both changes the longest stall was 25 ms.

**Shared logs form a convoy after each fault (fixed in protocol 1.1; see `write-forwarding.md`).** Printing every slow call showed that `open` and
`write` on the 16 shared logs were the only calls far above the length of the fault: 2,400 calls of over
4 s, with a mean of 8 s. While one log is blocked, all 1,024 background threads end up waiting for it.
They then drain at one lock handoff per append, because the kernel sends a node's appends to one file
one at a time. The stand-in, competing with some 2,000 client threads at normal priority, made each
handoff slower. Raising its priority is fair, since it represents another machine, and run 4 passed
with it. But the other load also differed between the runs, and the convoy remains. Forwarding appends
to the lock's holder would remove it.

**A node can flap below the eviction timeouts indefinitely (fixed; see `repeated-failures.md`).** Isolated for 10 s of every 10.3 s,
it is never evicted. Private work is unaffected, but the files that it shares were blocked for 48 of
56 s, in stalls of 10 s. That is within P5. Counting accumulated link failure toward the eviction would
end it.

`docs/promises.md` has the figures for orphans, disk pauses, flapping and two nodes. A paused node was
evicted and replayed after 5.7 s, and served again 0.3 s after it resumed. Between its resume and its
new join the disk executed no write, and rejected those that it sent.

## Six runs of 30 minutes at reduced load

Commit `f320411`, seeds 101 to 106, each with 64 mounts on 8 cores, 700 scratch files/s, `SCALE=0.08`,
and 159 to 185 rounds of faults. There was no wrong byte and no history violation, and every `fsck` was
clean. All six verdicts failed nevertheless:

| Finding | Runs | Cause |
|---|---|---|
| `ESTALE` in the final read of the large orphan, on 11 nodes | All | Each of those nodes had been fenced minutes earlier. The executable predated the periodic read that the verdict's 100 s window assumes |
| An error line from directory maintenance on a fenced node | 2 | Noise; it is no longer logged |
| A call of 37 s on a node that kept its membership | 1 | A partition that was evicted after 23 s instead of 15, while the node's own disk connection timed out. Not analysed further. The longest calls on nodes without any outage were 22.5 to 27.6 s |

## Long simulation runs

| Commit | Seeds | Failures |
|---|---|---|
| `e0042af` | 45,000 | 42250: an evicted node reported an error from its stop. Fixed in the node |
| `f320411` | 27,000 | 153506: a rejoined node read a partly freed orphan as empty. Fixed; see `open-locks.md` |
| `f657174` | 54,000 | 289543: `unlink` failed while open orphans congested the slot table. Creation now stops first |
| A build between `f657174` and `31a5ced` | 54,000 | None |
| `d2d3a27` | 100,000 (seeds 1 to 100,000) | 29602, fixed later (`repeated-failures.md`): one call stalled for 33.8 s. An isolation of 14.4 s healed just before its eviction, and a partition of other nodes began 135 ms later. No wrong result |

In that last run, 856 histories of a file or a name partition were checked only in part. Seed 29602 has
the cause of the flapping gap above: each link failure starts the 15 s timeout anew. The test is
unchanged.

## Eight separate machines

Commit `d2d3a27`: `bench history` for 240 s on 8 machines, with the stand-in and its image on the disk
of a ninth, and about 3 ms between them. The faults were a partition of 2 against 6 for 25 s, a pause
of 12 s, a cut-off of 14 s, a one-way partition of 22 s, a disk pause of 20 s, two power losses of the
disk's machine and two of nodes, one of them 2 s before the disk's. In 245,937 reads and writes there
was no violation, with a clock skew bound of 100 ms. Calls failed only on the five fenced nodes, the
longest took 26.1 s, the space returned and `fsck` was clean.

## Thirty minutes at full load

Commit `d2d3a27`, seed 2027, 64 mounts and the full farm on 32 cores: 164 rounds of faults, 8.9 million
scratch files and 7.8 million history calls. There was no wrong byte, no history violation and no stall
over 30 s outside a node's own outage, and `fsck` was clean. The longest call on a node without an outage
took 23.6 s.

The verdict failed with 168 findings. One is the log line of a fenced node's maintenance. The other 167
are failed history calls outside any outage of their node; the farm had none. The history advances its
time with the monotonic clock, and the machine's wall clock appears to have stepped twice: the failures
precede the logged evictions by a constant 34 s, and later by 57 s. With those two offsets, which were
fitted to the logs, none of the 167 remains. The run has to be repeated to count as a pass.

## With repeated failures adding up

Three runs of 30 minutes on commit `7492c81`, each with 64 mounts on 8 cores, so at a reduced load
(`SCALE=0.08 RATE=700 MOUNT_OPTIONS=cache_size=64M HISTORY_INTERVAL=400ms`). All three verdicts passed,
and no other run was started. The run at full load has not been repeated.

| Seed | Rounds of faults | Scratch files | History calls | Longest call on a node without an outage |
|---|---|---|---|---|
| 2027 | 163 | 1,254,704 | 2,251,686 | 23.9 s |
| 81 | 176 | 1,264,127 | 2,064,203 | 25.4 s |
| 82 | 175 | 1,267,283 | 2,144,727 | 23.9 s |

Simulation seeds 1 to 100,032 on `c20dd40` had one failure, and 867 histories were checked only in part.
10,000 seeds with live upgrades, 513,000 in all, had none.

**Seed 12328 is open.** After two shorter faults the coordinator is isolated for 7.9 s, which is overdue
under the [rule for repeated failures](repeated-failures.md). The network heals and all nodes unmount
70 ms later. The coordinator then evicts a healthy node, whose unmount fails with an error. No result is
wrong. Presumably the other links had reconnected first, and a single failed link is decided in favour of
the coordinator. Not tried: postponing an eviction by one round while failed links are recovering.

## Thirty minutes under the full main job

`HISTORY_INTERVAL=400ms scripts/chaos-run.sh` passed on commit `86dc624` with seed 11933, on 64 mounts and 32 cores:
173 rounds of faults, 168 outages, 8.8 million scratch files and 4.0 million history calls. The longest call took
32.3 s, on a node with an outage, and 27.0 s on the two nodes without one.
