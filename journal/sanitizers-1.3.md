# Sanitizers and fuzzers for 1.3

The code was that of `6a903ce3`, built with `-O1 -gline-tables-only` (tests and CLI `-O0`), once with
`ROLLFS_SANITIZERS=address,undefined,fuzzer-no-link` and once with `thread`. `log_path` collected the reports of all
processes. The runs overlapped for 40 minutes on 32 cores, at a load average of 40 to 240, and most were stopped before their end.
A chaos run was `NODES=4 DURATION_S=180 SCALE=0.02 RATE=40 scripts/chaos-run.sh`.

## AddressSanitizer and UndefinedBehaviorSanitizer

There was no report.

| Run | Passed | Other results |
|---|---|---|
| Unit and simulator tests | 1,874 of 4,833; mostly one seed of each test | `GrowsIntoTheReserveIfEveryInodeIsUsed`, `KeepsItsPromisesUnderRandomFaults` and `GivesNoWrongResultAndNoOutage` exceeded 600 s |
| FUSE and mount tests | 610 of 724 | No failure |
| Scenarios, in random order | 118 of 412 | `export_memory_leak` grew by 90 MiB, with a limit of 22. The sanitizer's quarantine is the likely cause; that was not checked |
| Chaos run, seed 1301 | 14 rounds of faults, 228,836 checked calls | |

## ThreadSanitizer

**The sanitizer does not support private descriptor tables,** which worker threads and the load generator get from
`close_range(CLOSE_RANGE_UNSHARE)`. The first run had 164 reports, all of races on a descriptor number; those that were read
concern different tables. One more was a signal on a mapped read in `DropsThePagesBehindAnUnansweredRead`, reported as a stack
overflow, although CTest lists no failure of that test. It is not traced.

That run's chaos run (seed 1302) had 10,997 violations and calls with `ESPIPE`, and at least 8 mount tests failed, one by `SIGPIPE`.
The inferred cause is that the sanitizer writes to its log and its symbolizer by numbers that name data files in other threads.
The second run preloaded a `close_range` that unshares nothing. It had **no report**, and the same seed passed with 242,965 calls.

| Run | Passed | Other results |
|---|---|---|
| `fuse_test`, `runtime_test`, `disk_test` | 490 of 491 | `StreamLanesTransferDataAcrossARestart` exceeded 600 s |
| Uninstrumented `mount_test`, second run | 176 of 301; 187 in either run | 4 failed, and at least 7 hung |

Preloading the library into `mount_test` too was a mistake, and the likely cause of those 11: its child processes then close,
and thereby flush, the files of the test. They were not repeated without it.

`StreamLanesTransferDataAcrossARestart` depends on the speed of the machine. It repeats until `StreamDetector` has seen 64 MiB
without a gap of 50 ms. That takes at most 1.1 s in five normal runs, and 63 s under AddressSanitizer.

## Fuzzers

| Target | Inputs in 2 minutes | In 10 more, with the additions and the fix |
|---|---|---|
| `decoders` | 523,373 | 1,255,503 |
| `peer_connection` | 93,840 | |
| `lock_manager` | 2,129 | |
| `live_node` | 367 | 3,161 |
| `disk_connection` | 88,842 | |
| `log` | 47,158 | |
| `mount_handover` | One finding | 75,966 |
| `node_handover` | 12,125 | 37,461 |

The finding: a successor submitted a restored request whose inode had failed validation, and aborted instead of refusing
the state. `b431dc8d` fixes it. The counts of `lock_manager` and `live_node` are weak evidence.

`cfab76e0` adds the frame ciphers, the quota root, the lock values of names and directory times, the headers of shared memory
(from a seed of zeros), 23 handover sections that no seed had, seeds of four messages, and two channels of `live_node`.
No bug was planted to test the additions. The sections `node.obligations` and `supervisor.fork_socket`, the conversion cursor and
`decode_superblock_generation` still have no target.
