# Verification of the fixes of 1.3

## Cost

`8917b2c` against 1.2.1, alternately, three runs each on an idle machine with 32 cores. Both were built with `PROFILE=none`. The farm ran for 15 s on a
new cluster of 64 nodes, at 5,000 files/s with `--scale 0.25`, without an error.

| | 1.2.1 | 1.3 |
|---|---|---|
| Writes of 4 KiB per second, one thread | 721, 693, 729 | 1,257, 1,358, 1,343 |
| Scratch p50 in ms | 4.5, 5.0, 3.8 | 4.2, 5.0, 5.3 |
| Scratch p99 in ms | 33, 42, 29 | 291, 315, 32 |
| Durable disk writes per scratch file | 4.83, 4.72, 4.89 | 4.92, 4.99, 4.88 |
| Peer messages per scratch file | 12.2, 12.3, 11.0 | 10.3, 14.3, 12.4 |
| User time per scratch file in us | 707, 748, 633 | 715, 787, 848 |

The counts include the background load, whose seed differs between runs, so they cannot resolve 1%. The two high values of the p99 are not traced.

With the complete quarantine and the checksum of slot tables, alternately, on 12 cores of a busy machine. The first two rows are from
`rollfs bench farm --scale 0 --rate 625 --duration 18s` on 8 nodes. The others are from `rollfs bench sequential`, and compare the two disk formats under one binary.

| | 1.2.1, or format 1 | Format 2 | Change of the mean |
|---|---|---|---|
| Disk commands per scratch file | 4.479, 4.521, 4.535 | 4.510, 4.531, 4.511 | +0.1% |
| Peer messages per scratch file | 6.904, 7.104, 7.042 | 6.962, 6.990, 7.050 | -0.2% |
| Sequential write in MB/s | 367, 334, 354 | 426, 450, 486 | +29% |
| Sequential read in MB/s | 2,089, 1,883, 1,911 | 1,915, 1,863, 2,112 | +0.1% |

The runs of one binary differ by up to 3% in their messages, which is more than the 1% in question. Format 2 also saves a round trip per write, which hides the cost of its checksums there.

## Simulator seed 5170

It lost a name on a volume of 1 GiB, whose spare space ended a quarantine early, to a write that was 47 s late. [No quarantine ends early](late-writes.md#when-space-is-short) any more,
and the simulator now delays writes by up to 150 s on every volume.

## Simulator seed 1001082

Its stale lookup was a fault of the simulator's kernel model, which cached the name of a file whose create a rejoin had finished. The FUSE layer does not.
The seed passes at `66628c7`, and fails there again once the model ignores `Entry::may_be_renamed`.

## Second reading

A model that wrote none of the changes read the changed tests and `docs/limits.md`. It found one new wrong result, which the replacement of an expected failure
had hidden: an uninspectable write at the end of an earlier append was appended (`write_at_former_end`, fixed). CTest did not run `tests/scenarios/limits`.
Six stated limits were bugs, and are now known issues. The weakened tests are in the [open faults](open-faults.md#gaps-in-the-tests).

## Runs

| Run | Commit | Result |
|---|---|---|
| Chaos, 16 nodes, 200 s, seed 999, 800 files/s | `b827afc` | Passed |
| Live upgrade, finalize, rollback and return, 12 nodes, 500 files/s | `b827afc` | Passed |
| The same on 64 nodes at 5,000 files/s, on a shared machine | `c3d4fef` | Failed before the first upgrade: the nodes of 1.2.1 reached half the rate, and could not pause |
| Chaos, 64 nodes, 600 s, seed 731904, 500 files/s | `33edbb9` | Passed |
| The same with seed 902217 | `64d2721` | Passed: 48 rounds of faults; the longest call of a healthy node took 25.2 s |
| An independent model's recorder, 64 nodes, 240 s, seed 640271, beside that run | `64d2721` | Failed: of 765,333 calls, two creates got an `EDQUOT` that its checker calls false. Not traced. It reported no other violation |
