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

## Simulator seed 5170

It loses a name on a volume of 1 GiB, whose spare space ends a quarantine early. The same seed passes if its one late write, which is
47 s late, is never executed. So the early end is the cause, and not the move of the range.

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
