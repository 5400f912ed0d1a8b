# The load generator of `bench farm`

## Problem

The generator shares 32 cores with 64 daemons and must issue 40,000 scratch files/s plus 20,000
background calls/s, open-loop, verifying every byte. Its own CPU time and wakeup delays count against
the filesystem. Waking an idle vCPU costs 80-160 µs on these machines, so each handoff matters.

## Decisions

Only the chosen design was built. The alternatives were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Who runs an arrival | Each thread claims the next arrival of its mount and sleeps until it is due: one wakeup | A dispatcher with a queue: two wakeups, and a serial bottleneck |
| Thread count | 4 + rate x 40 ms per mount and part. Nothing queues while operations meet the 25 ms target; `start_delay` shows when something does | Threads on demand: creation maps memory during the measurement |
| Descriptor table | Private per thread (`close_range` with `CLOSE_RANGE_UNSHARE`) | One table: one lock for every open and close, and one descriptor limit |
| Data | Word i is key + i x odd constant: one vector add per 16 bytes, any offset is verifiable alone | A hash or PRNG per word: multiplications; checksums: need stored state per range |
| Mapped reads | Copied by `process_vm_readv`, so a dead mount gives `EFAULT` | A `SIGBUS` handler with `siglongjmp` through C++ frames |
| Vanished mounts | Every path is below a unique root that is created once, so a bare mountpoint gives `ENOENT` | Checking the mount before each call: a race |
| Second node during a fault | Mounts without progress for 500 ms are not selected | Any mount: a paused node would gradually block every thread and look like a global stall |

## Numbers

64 paths to one tmpfs directory, 32 vCPUs, with compilers running beside it; one run each.

- Full scale at 40,000/s for 10 s: 39,999/s achieved, p50 0.14 ms, p99 3.5 ms, start delay p99
  1.3 ms. The setup wrote 15 GB in 7.5 s.
- Scratch files alone at 40,000/s under `perf`: 88% of the samples are in the kernel. Generating and
  verifying data take 2.4% and 1.6%.
