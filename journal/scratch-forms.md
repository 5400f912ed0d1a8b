# Where the time goes in each scratch form

64 nodes on one otherwise idle virtual machine with 32 cores, the image on tmpfs, D = 0.5 ms and N = 0.2 ms. The job has its full size and
offers 5,000 files/s for 20 s, after a warm-up of 10 s. The load generator is that of the newer commit in every run.

```sh
scripts/measure-time-split.py ROLLFS --bench NEWER_ROLLFS --warm-up 10s --duration 20s --keep-files --scratch-form FORM |
  jq -f scripts/time-split-summary.jq
```

## Release 1.3.1

Each cell has two runs: 1.3.1, and then `0c2acce1`, whose daemon differs only in names and the protocol number. No call failed. `fsck` was not run.
The very first run also paid for the first use of the machine's memory: its setup took 19 s, and its stand-in 1.2 cores in the image instead of 0.3.

| | `unlink-first` | `write-first` | `mixed` |
|---|---|---|---|
| Trial, against a limit of 20 s (the schedule) | 20.7; 21.1 s | 25.0; 24.7 s | 25.1; 25.1 s, which is the cutoff for arrivals |
| Half, 90% and the last node had finished at, second run | 20.0, 20.1, 21.1 s | 23.8, 24.5, 24.7 s | 25.1, 25.1, 25.1 s |
| Why the last were last | Probably a frame: their p99 is 1.4 s | The backlog, which is similar on all nodes | The same |
| Completed files/s, over that time | 4,849; 4,746 | 4,018; 4,077 | 3,066; 3,362 |
| Scratch p50, ms | 3.9; 3.2 | 2,015; 2,130 | 5,177; 3,998 |
| Scratch p99, ms | 19; 11 | 5,308; 5,046 | 10,617; 9,306 |
| Limit of a local file | N + 2 D = 1.2 ms | N + 3 D = 1.7 ms | 1.2 to 2.9 ms |
| Background p99, ms | 7.7; 5.1 | 6.0; 6.0 | 6.0; 5.8 |
| Callers in a call, second run: waiting for the daemon, for the kernel's lock on a directory, runnable | 71%, 1%, 28% | 26%, 71%, 3% | 28%, 70%, 2% |
| Event loop of the median node, second run: running, waiting for a CPU | 13%, 6% | 18%, 10% | 17%, 10% |
| Event loop of the busiest node: running | 16% | 50% | 40% |
| Busy cores, second run: daemons' own code, their network, their other kernel code; callers; stand-in | 3.4, 1.9, 3.4; 3.6; 2.2 | 4.9, 3.8, 4.5; 3.7; 3.0 | 4.4, 3.7, 3.9; 3.5; 3.1 |
| Lock messages of all parts per file | 6.1; 6.2 | 29.8; 29.5 | 32.0; 30.1 |
| Of those, second run: times, buckets, index, names | 0.1, 0.2, 0.0, 3.2 | 18.3, 3.8, 0.1, 3.1 | 13.4, 5.2, 3.3, 3.2 |
| Disk commands of all parts per file | 8.6; 8.5 | 17.6; 17.1 | 22.0; 21.7 |
| The daemons' CPU time of all parts per file, us | 2,064; 1,676 | 3,307; 3,259 | 4,185; 3,762 |

In the two slow forms, a third of the cores is idle and 70% of the callers wait for the kernel's lock on a directory. Its holder waits for the
times lock, which causes most of the messages. In the form `mixed`, the 1% of `mkdir` calls adds the index lock, and five reads per file. So the
nodes must coordinate differently; doing less work would not help. The seconds of latency are the queue of an overloaded open loop, and grow with the
duration of the trial.
