# A data cache that fits the machine

With the default of 256 MiB, each pass over a texture set read the array again. The cache should grow into free memory, but never cause memory
pressure for a renderer, also with many mounts on one machine or in a cgroup.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| A larger fixed default | Wrong for small machines, and for many mounts |
| Polling `MemAvailable`, pressure and cgroup files, and resizing the cache | Races with a renderer that allocates many gigabytes per second, and fails while the daemon is stopped. The heap also returns memory slowly |
| The kernel's page cache | Has no proof against torn reads for files that can change |
| `MADV_FREE` on the buffers of the heap | Needs no copy, but a system call per buffer. Buffers are shared and unaligned |
| **Copying evicted data into chunks with `MADV_FREE`** | The kernel reclaims them like page cache, without any action of the daemon |

## Design

Evicted clean blocks are copied into chunks of 2 MiB, up to three quarters of the machine's memory. They stay segments of their file's cache, so
every invalidation covers them. A hit copies them out. The oldest chunks are reused first.

**Invariant:** a block is returned only if its witness, a word that was not zero when it was stored, is still not zero after the copy.
The kernel can only turn a whole page into zeros, and never back. A checksum would do the same less exactly, at the cost of a pass over the data.

Three details came from reading: the daemon's `mlockall` makes `MADV_FREE` fail, so the mapping is unlocked; khugepaged can collapse freed pages into one that is not
discardable, so only the open chunk has `MADV_HUGEPAGE`; and with strict overcommit the address space itself would take memory from renderers, so the cache is off there.

## Result

Eight `dd` processes read 1 GiB each in calls of 128 KiB, with default options, on an idle virtual machine with 128 GiB. Three alternating runs. The second build also had the [reply writers](reply-writers.md).

| | Before | After |
|---|---|---|
| First pass | 4.1 s | 4.8, 5.0 and **26.6 s** |
| Second pass | 3.7 to 4.2 s; 8 GiB from the disk | 2.2 to 2.4 s; nothing from the disk |
| `MemAvailable` | 122.1 to 122.4 million kB | 122.1 to 122.2 million kB |
| Pause of a live upgrade afterward | 18 to 19 ms | 16 to 22 ms |

The slow pass was the first use of that memory by the virtual machine, whose host probably had to back each page. The loop takes those faults itself, so other
calls wait for them too. Faulting chunks in on another thread is the next step. The first pass also costs 15 to 20% for the copy.

While another process made 80,000 `process_madvise(MADV_PAGEOUT)` calls on random parts of the chunks, four readers compared 4 GiB with the source without a difference.
A real cgroup limit was not tried.

The index is not discardable: about 200 bytes per cached run of blocks. Data leaves with its inode, so the limit of cached locks also bounds the number of files.

## Beside it

- **Read-ahead** had one stream per file, which any other read reset. Interrupted streams now wait in a table of the node. A candidate enters it only if the next block
  is not cached, since random reads of a hot file would otherwise keep matching each other.
- **`statfs`** read every slot header per call. Calls now share a read for 10 ms, and add the current counters of their own node.
