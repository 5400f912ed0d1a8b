# The user time of the daemon

## Problem

The daemons took [27 us of user time per loop iteration](capacity-1.2.md), which is 5.8 cores at 10,000 files/s against a budget of 2.5.

The changes below save 28 to 36% of the user time, and none of the system time. Their figures precede the name locks and the CPU binding.
With those too, side by side:

| Build | User time, cores | System time, cores |
|---|---|---|
| `4234fbc` | 0.437, 0.448, 0.465 | 0.590, 0.539, 0.570 |
| `ec7c409` with `PROFILE=none` | 0.342, 0.352, 0.350 | 0.582, 0.539, 0.581 |
| The build that recorded the profiles of `ec7c409` | 0.254, 0.258, 0.262 | 0.583, 0.549, 0.574 |

**That projects to 3.3 cores, so the budget is still missed.** Nothing here was measured on 32 cores. A scratch file now takes 27 frames.

## Method

One 8-core virtual machine (AMD EPYC family 26, Linux 7.3, no performance counters) ran `scripts/measure-farm.sh`.

- *In sequence*: 16 nodes, `--scale 0.25 --rate 3000`, seconds 10 to 24. The scale also shrinks the assets, so the caches fill four
  times as fast as in the main job. Other tenants moved one executable between 0.83 and 1.07 cores, so we give the ratio of
  user to system time. It resolves about 5%.
- *Side by side*: two to four clusters at once, with 16 to 18 nodes and 2,400 files/s together, seconds 8 to 26, three seeds. It
  resolves about 3%. Figures are cores of user time per cluster.

## Profile

At `4234fbc`, 68,000 samples fell on 5,000 cache lines in 475 pages of the executable. Shares of the user time, with callees:

| Work | Share | Function, in any of these | Share |
|---|---:|---|---:|
| FUSE requests up to their first wait | 55% | Finding a cached lock | 3.5% |
| Of that, CREATE | 7.5% | `malloc`, `free` and the frame pool | 6.4% |
| Replies | 4.3% | Wrappers of system calls, with the return from the kernel | 4.7% |
| UNLINK | 4.1% | Reading the clock | 2.5% |
| FORGET, which frees the file | 2.6% | `memmove` | 2.1% |
| WRITE and READ | 4.1% | The binary search for a bucket | 2.1% |
| Delivery of peer messages | 6.8% | `count_probe`, without its `memcmp` | 0.5% |
| Lock requests and releases | 4.9% | Checksums and name hashes | 0.6% |

The first function has 3.5%, and the 30th 0.6%. Only a change that applies to all code can help.

## Kept

| Change | Before | After | Own gain |
|---|---|---|---|
| A profile for the compiler | 0.486, 0.498, 0.518 | 0.401, 0.414, 0.430 | 17% |
| ThinLTO, with cold blocks split off and hot functions together | 0.401, 0.414, 0.430 | 0.378, 0.388, 0.417 | 3 to 6% |
| A second profile, of the inlined code, for the linker | 0.623, 0.580, 0.549 | 0.553, 0.532, 0.507 | 8 to 11% |
| All three, as `make build` has them | 0.423, 0.450, 0.364 | 0.305, 0.315, 0.253 | 28 to 30% |
| Slabs for objects of up to 4 KiB, instead of `malloc` and the frame pool. A prototype, in sequence | Ratio 0.60, 0.62, 0.63 | 0.57, 0.52 | About 7% |
| The same as committed, with interpolation in the bucket search and the other changes since `4234fbc` | 0.363, 0.447, 0.460 | 0.343, 0.442, 0.438 | 1 to 6% |
| No task for a downconversion that does not wait, or for `run_all` of one task | 0.644, 0.656, 0.623 | 0.644, 0.667, 0.634 | None; 3.4 frames per file |
| No probe counts in the daemon | | | Not measured |

Without the background, a scratch file then took 32 frames instead of 39, against a budget of 20. It took 1.6 `malloc` calls instead
of 29, but **it allocates as many objects as before**: the slabs serve them, and the counter does not see that.

The slabs cost memory. After a transfer of 1 GiB and a listing of 40,000 files, a daemon had 128 to 133 MB resident, against 121 to 122 MB
without slabs and profiles. The write ran at 453 and 509 MB/s against 418 and 560.

### The recorded profiles

The first profile counts a coroutine before the compiler splits it, and each function before inlining. The second one counts the code that
really runs. Alone, it was 3 to 8% slower than both together (0.317, 0.321, 0.277 against 0.307, 0.298, 0.266).

| Option | Outcome |
|---|---|
| Train in every build | Rejected: it needs FUSE and root, and compiles everything twice |
| Train on the simulator | Rejected: it compiles twice too, and runs neither the FUSE layer nor the reactor |
| Keep both profiles in the repository | **Kept.** `make profile` records them again. A function that has changed loses its profile, which costs only speed |

The profiles cover only the layers of the daemon, not the code of the load generator or of the stand-in, although the stand-in shares
the runtime. The link takes 2 to 5 minutes of CPU time more. The tests link the machine code in the same objects, so they do not repeat it.

The second profile at first named 1,234 of its 2,481 functions by an absolute path, and 350 by a hash of their module, so another
checkout would have lost them without a warning. With relative names, a build in another directory and with debug information took
0.305, 0.315 and 0.253 cores, against 0.314, 0.318 and 0.251 for the trained one.

## What failed

| Attempt, on top of the first profile and ThinLTO (ratio 0.60 to 0.63) | Result |
|---|---|
| Prefetching the session, filesystem, lock manager and reactor objects at each wakeup; also the stack; also thread-local data. The variants alternated every 200 ms in one run | 23.6, 23.9 and 23.9 us per iteration against 23.7. Only after a change of CPU, which 16% of the wakeups have: 23.7 |
| Also prefetching one line of each hot code page | 25.8 us |
| The executable on shared huge pages | Ratio 0.60 |
| A private copy of the code on huge pages | Ratio 0.70. The daemons no longer share cached code, so its cache misses matter, and its TLB misses do not |
| A fixed load address, so that the daemons share branch predictions | Ratio 0.61 |
| A static libstdc++, with 27% less hot code | Ratio 0.60 |
| `read`, `writev`, `send` and `recv` without glibc, on top of the slabs | Ratio 0.57, 0.56 against 0.57, 0.52 |
| With both profiles: ExtTSP block placement; also splitting off warm blocks; also no unrolling or tail duplication | Sums of three runs: 0.754, 0.734 and 0.747 against 0.744 |
| Without profiles: calling the vDSO's clock directly (`612642f`) | No gain, measured together with the tasks above |

A scratch file without an inode object, a slot table entry and lock objects was not built. Creating and freeing those is about 5% of the
user time in the profile, which bounds the gain.

## What remains

An iteration takes 16 us, spread over as many functions as before. Removing instructions or frames did not
change that, and placing code and data more densely did. The remaining factor of 1.3 probably needs fewer iterations.
