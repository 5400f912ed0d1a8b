# `direct_io` against the page cache for read-only opens

Hot reads trail the kernel filesystems by a factor of ten, because each `read` is a FUSE request. The
page cache would remove that request for files that do not change, which the farm's assets do not.

Commit `9529ae0` builds that side: a read-only `open` of a file that has not changed for a given time
omits `FOPEN_DIRECT_IO`. It needs no other code, since the pages of mappings are already dropped before
a lock is released. The next commit reverts it.

## Gain

`hot-read` of the [peer harness](../docs/peers.md) on 4 nodes, on an 8-core virtual machine with Linux
7.3. Three alternating runs of 2 s, in operations per second:

| Variant | Runs | p50 |
|---|---|---|
| `direct_io` | 10,212, 8,990, 10,247 | 0.37 ms |
| Page cache | 20,567, 24,297, 24,484 | 0.13 ms |
| FUSE floor, which uses `direct_io` | 7,888, 7,269, 9,246 | 0.43 ms |

That is 2.4 times. `OPEN` and `RELEASE` remain, because the open lock needs them. The floor is slower
than rollfs here because it gives the kernel no timeout for these names.

## Safety

The mode of a descriptor is fixed at `open`, and nothing says that the file will stay unchanged. So the
test used a time of 0, which only makes a later write likely. Three nodes on a loaded machine:

| Test | `direct_io` | Page cache |
|---|---|---|
| `bench history --duration 20s --interval 1ms`, no faults, two runs | 0 violations in both | Both failed. The second had 3 `torn_read` and 2 `corrupt_read` |
| Reads of 512 KiB while another node overwrites them, 4 s | 0 of 9,807 torn | 9 of 41,602 torn |
| The same with 8 KiB | 0 of 42,920 | 0 of 997,492 |
| Daemon and supervisor stopped, node evicted, remote write returned, then `read` | Blocks, and returns the new data after the rejoin | Returns the old data at once |

The page cache breaks P5 without any fault, and P2 with one. `direct_io` stays. False ends of file and a
handover to release 1.0.0 were not tested, because they could no longer change the result.

The history checker would have passed the experiment as it was: all of its long-lived descriptors were
`O_RDWR`. Its polling client now opens read-only.

A first torn-read test used 1 MiB and found 15 of 976 reads torn with `direct_io` too. Its buffer was not
page-aligned, so the kernel had split the calls, which is the [documented limit](../docs/limits.md).

## Repairs rejected on paper

| Repair | Why not |
|---|---|
| `FUSE_AUTO_INVAL_DATA`, which makes a read wait for current attributes | It closes only the pause hole. A read still copies page by page with no lock, so an invalidation can fall in its middle. It is also an INIT flag, with which release 1.0.0 refuses to take over a mount |
| A writer waits until every cached descriptor is closed | One idle reader would stall it without bound |
| Only files of one page | They can grow, and the gain is smallest there |
| A mount option | It would trade wrong data for speed on every file of the mount. An application that accepts the weaker guarantee can use `mmap`, which is cached already |

## Mapped assets

`fuse_file_mmap` drops all pages of the file if the descriptor has `direct_io`. The counts are for `clang-format` and its two libraries on the volume.

| Attempt | Result |
|---|---|
| No `direct_io` for `execve`, and for the opens of glibc's loader, recognized by the caller's program counter | Kept. A start reads 0 instead of 66 MiB, with 49 messages to the kernel instead of 735. Those descriptors read only headers. Only a file with pages and `.so` in its name costs a look at `/proc` |
| Readahead of 1 MiB instead of 128 KiB, to make the refetch cheap | 124 requests instead of 987 for 123 MiB in order, but 100 random loads read 67 MiB instead of 12. Not kept |
| No `direct_io` for any file that has pages | The experiment above: `read` tears, and is stale on a paused node |
| `FOPEN_PASSTHROUGH` with `direct_io`, which sends only `mmap` to a backing file on a second, cached mount | Not built. It needs Linux 6.9 and root, applies to all descriptors of an inode, and 1.1.1 could not take over the mount |
