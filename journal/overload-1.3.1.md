# The scratch rate in chaos runs

In a chaos run on 64 nodes and 32 cores, the scratch rate falls to between 1,000 and 3,000 of 5,000 files/s after the first fault, and mostly stays there.
The suspect was a feedback in `ScratchPredictor`. Unless a row names another seed, it was 4108. They ran on a virtual machine whose host took up to 45% of the CPU time, and at times 80%.

| Run | Result |
|---|---|
| `bench farm` alone under `cluster chaos`, 135 s, at a raised priority beside builds | After a disk pause of 13 s, the farm ran at up to 10,000/s, and its backlog drained in 25 s. The rate held across eight other faults, with one dip to 4,000/s. The longest call took 20.2 s |
| `scripts/chaos-run.sh`, three runs of 110 to 150 s | The CPUs were saturated from the end of the first fault on, with about 1,000 runnable threads. No verdict passed |
| The same for 600 s, after the three fixes below | No verdict. The image in memory had grown to 78 GB after 400 s, so the faults were stopped, and the kernel then killed both workloads for lack of memory. The rate was as low as before |
| The same with seed 999 for 200 s, at `ba33eed6`, with at most 9% taken by the host | Passed: 13 rounds, 3.5 million recorded calls, and at most 27.7 s on the nodes without an outage. The farm completed 945,000 of about 1,075,000 scratch files, so its backlog had not drained |
| Seed 999 for 130 s with `HISTORY_INTERVAL=1s`, with the source of `303f9bd6` and no optimization profile | Passed: 7 rounds, 654,000 recorded calls, and at most 18.6 s on the nodes without an outage. The farm completed 711,000 of about 725,000 scratch files |

So the brief's load alone does not collapse, and the predictor is unchanged. The first fault of this seed starts with the run, and blocks the history's clients of
shared files for 20 s. That is why the rate seemed to fall with the recovery: those clients then start, and each of their changes of a size or a mode reaches 63 other nodes.

The profiles led to three fixes: [polls of `/proc`](bugs/pushed_permissions_multiply_polls.md), a [scan of descriptors](bugs/descriptor_scan_repeats_tables.md) during
a disk pause, and the [record of transfers](bugs/growth_record_joins_calls.md).

Not traced: periods of 20 to 40 s at about 300 files/s, a page READ that failed with `EIO` on a healthy node during the scan.
The image grows with the used space in `df`, by 20 GB in 130 s of one run. The farm writes about 150 MB/s of frames, which the snapshots probably retain.
