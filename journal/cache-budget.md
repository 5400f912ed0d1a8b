# One budget for all caches

## Problem

`cache_size` covered file data and buckets. Inodes, locks and kernel references had fixed limits of their
own, so a node with 256 MiB reached 528 MiB. Buckets counted as 8 KiB each, although an empty one takes
0.6 KiB and a full one up to 17 KiB.

A replacement of `operator new` that sums live bytes by call site gave these sizes for 50,000 new files:

| Object | Bytes per file |
|---|---:|
| `Inode` | 560 |
| Its `Sector`, and the encoded record | 144 and 240 |
| Two cached locks | 411 |
| Kernel inode, name, reference and four hash tables | 272 |
| Two resources on the lock masters | 440 |
| Directory entry | 88 |

The encoded record had twice the capacity that it needed, which one `reserve()` fixed. The tracking of
[kernel attributes](kernel-attributes.md) later added about 200 bytes. Dropping the `Sector` of a clean inode
would save 270, but every change would have to rebuild it first; we did not try it.

## Options

One of two nodes with `cache_size=256M` created 400,000 empty files, wrote and read 1 GiB, ran `ls -l` on all
files, and read again. This order is the worst case. One run each; sizes in MiB:

| Version | Cached inodes after the creations | Resident then | Peak resident |
|---|---:|---:|---:|
| Release 1.1.0 | 31,000 | 302 | 528 |
| One budget, of which metadata may take seven eighths | 49,600 | 247 | 379 |
| The last reference releases the open lock of an uncached inode | 106,700 | 256 | 409 |
| The same with mimalloc 2.0 | 105,500 | 270 | 394 |
| The same with jemalloc 5.3 | 105,900 | 288 | 446 |
| Metadata may take three quarters | 88,900 | 250 | 381 |

**The old limits wasted most of their memory.** The kernel kept 262,144 inodes, whose open locks left only the
minimum of 62,500 idle locks. Half of those were open locks too: they became idle when the kernel forgot the
file, long after its inode lock had gone, and then passed through the whole LRU list.

**The counted sizes stay within `cache_size`, but the resident size does not.** When data takes its half back,
the evicted metadata leaves gaps between objects that stay, and no buffer of 1 MiB fits them. Hash tables do
not shrink either: they held 53 MiB. We expected an allocator with size classes to cure that; neither did.

Two policies would bound the resident size, and we built neither:

- A fixed half for metadata holds about 60,000 files at 256 MiB. `stat` over 100,000 names would then wait for a
  lock in two calls of five, even with no file data in the cache.
- Charging metadata at its peak forever would leave a fifth of the cache to data after one `find`.

The kept version lets metadata take four fifths, counts the 200 bytes, and charges the peak only up to half
of the size. Its figures are in [benchmarks](benchmarks-1.1.md#memory).

## 100,000 open files

Sampled allocations showed three avoidable parts. The size states were in a half-empty flat table (43 MiB). The minimum of idle locks was a quarter of the limit, which kept 50,000 inodes
beyond the budget. After a crash, every file had two queued worker jobs with their coroutines. The table now has nodes, the minimum is a sixteenth of a large limit, and 256 sizes are lowered at a time.
The changes were not measured separately.

| Peak resident size at `256M`, MiB, one run each | Before | After |
|---|---:|---:|
| The files are open | 461 | 409 |
| Another node has unlinked them | 479 | 429 |
| The daemon has crashed, and all have been read | 847 | 491 |

## Wrong guess

A test found no data left after 5,000 creations, and we blamed the lag of lock eviction. The data's files had
simply lost their locks in LRU order, which drops their data. The guard against that lag stayed, since
evicting a lock takes messages and evicting data takes none.
