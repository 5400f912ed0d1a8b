# Data checksums

**Problem.** File data had no checksum. On a LIO target, a late write of a fenced node replaced an fsynced block, reads returned it, and `fsck` called the volume clean.

## Where they are

| Option | Assessment |
|---|---|
| A table by disk address | Needs shared locks, and accepts a block that another file has overwritten |
| One checksum per extent | A small read or overwrite must fetch the whole extent |
| **One per block, in the extent** | The inode's lock covers it, and it changes atomically with the pointer. A leaf maps at most 4 MiB |

Only the third was built.

## The function

CRC32C gives one value for all pages that end in their own CRC32C, so the checksum is a truncated XXH3-64. Time per 4 KiB on an AMD EPYC machine:

| Build | ns |
|---|---|
| Debian's shared library, without dispatch | 406 |
| Inline, SSE2 | 193 |
| **Inline, AVX2** | 123 |

The shared library also has a dispatching function, but the static one, which the portable executable would need, does not.

## What small leaves changed

- Every commit to a large file rewrites a leaf. At the start of a free range, that block would end the file's extent, so nodes come from the end.
- An append leaves the last leaf full, up to a multiple of 1 MiB. Fragmented leaves still split in half.
- Scans and removals read 32 leaves at once. Doing so for fragmented files too made their removal finish before the crash of five tests, so it applies only to leaves of at least 1 MiB.
- Leaves are evictable while their inode has no EX guard, and may take an eighth of `cache_size`.
- The first design omitted every checksum that needs a node on a full volume. Writes to preallocated space now omit them only once the reserve is low.

## Costs

Format 2 against `mkfs --format 1`, alternately, with one `-O1` binary, 500 us of disk latency and a 200 us round trip. Other jobs kept the load of the 32 cores
between 28 and 80, so the rates are rough. Format 2 includes the [commit in one round trip](self-checking-log.md); checksums were not measured without it.

| `bench sequential --size 1G`, median and range of 9 runs | Format 1 | Format 2 |
|---|---|---|
| Write, MiB/s | 347 (270-379) | 426 (364-451) |
| Read, MiB/s | 1,392 (911-1,490) | 1,411 (852-1,643) |
| User time of both daemons, ms | 158 | 375 |
| System time, ms | 1,813 | 1,730 |

Each MiB written takes 8.4 disk writes instead of 6.1, and each MiB read 1.4 reads instead of 1.04.

| `bench farm --rate 500 --duration 12s` on 4 nodes, per scratch file, 3 seeds | Format 1 | Format 2 | Change of the mean |
|---|---|---|---|
| Disk commands, `--scale 0` | 4.489, 4.509, 4.562 | 4.514, 4.518, 4.528 | 0.0% |
| Peer messages | 6.838, 6.718, 6.630 | 6.817, 6.787, 6.661 | +0.4% |
| Disk commands, `--scale 0.02` | 5.268, 5.339, 5.401 | 5.303, 5.412, 5.364 | +0.4% |
| Peer messages | 7.413, 7.721, 7.730 | 7.472, 7.728, 7.531 | -0.6% |
