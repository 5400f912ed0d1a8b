# Shared mappings

The design of release 1.1. [Coherent mappings](coherent-mappings.md) have replaced all but its last section.

## Problem

A store sends no request, so the daemon cannot take the inode lock first, and several nodes can have
one page dirty under a shared lock. The kernel writes whole pages back, and does so inside the
invalidation that precedes the release of that lock, when the lock cannot be upgraded.

## Options

| Option | Verdict |
|---|---|
| Write whole pages | Loses the stores of other nodes silently |
| Serve pages only under the exclusive lock | The kernel does not report `mmap`, so all mapped readers with `O_RDWR` would take turns |
| Compare with the file instead of a twin | Needs no memory, but every local change would have to drain the pages first, and the comparison would read the disk inside the revocation |
| Twins, with a merge after the revocation | Chosen |

## Decisions

- **The merge is three-way.** A byte is written only if the file still has the twin's value. Any other
  change came after this node's page was invalidated, so it is the later one.
- **The reply to a write-back waits for the merge,** so that `munmap` publishes stores and the kernel
  throttles writers. An invalidation of the inode sends the replies at once, which breaks the cycle
  between two nodes with dirty pages. Every later request for the inode waits for the merge.
- **A write-back never fails.** The kernel would hand the error to the next `read` or `write` of any
  descriptor. FSYNC reports it instead.
- **A twin ends where the file did.** That discards stores past the end, even if the file then grows.
- **A rejoin drops the twins.** A write-back without one is stale by definition.
- **Eviction drops the older half of the twins, not a whole file.** An invalidation also drops pinned
  pages, so a `read` into a large mapping would lose the data of its running request.
- **A revocation does not wait for a truncation.** The kernel withholds write-backs until SETATTR is
  answered, and SETATTR may wait for the lock. Answering it early would let other nodes see the old
  size after `truncate` returned. The pass moves to the background after 50 ms instead; the twins stay,
  so the stores are still merged.

## Numbers

Linux 7.3, three nodes on one machine with a load average near 300 on 32 cores, one run each.

- Storing 600 MiB through one mapping took 7.5 s. A remote write then waited 0.37 s, and `msync` 0.45 s.
- Six processes on three nodes made 2,800 random stores and writes to shared pages in 15 s, mixed with
  `msync`, `munmap` and `ftruncate`. None was lost.
- fsx with mapped reads and writes passed 3 runs of 6,000 operations, two of them while another node
  read the file or changed its times.

## Reads into a mapping

A direct READ pins its buffer. An invalidation drops pinned pages, and the reply then fills pages that
no longer belong to the file. Release 1.1.0 listed that as a limit.

| Option | Verdict |
|---|---|
| Delay invalidations while a READ is pending | The pin precedes the request, and `mmap` drops all pages without asking the daemon |
| Update the pages with `FUSE_NOTIFY_STORE` instead | `mmap` still drops them, and each writer would have to send its data to all mapping nodes |
| Fail each READ that overlaps an invalidation | The request does not name its buffer, so unrelated reads would fail |
| Find the buffer in `/proc`, and write the data to the mapped file | Chosen; the others were not built |

Pinning dirties a page, so a write-back precedes every loss. Only the first READ of each thread after a
write-back needs the search, and none does on a node without stores. Linux 6.12 copies a page when it
queues the write-back, so there a loss remains possible until the daemon has read that request.

Reads of random sizes up to 2 MiB that lost data, with a pause of 5 ms between the concurrent calls;
sums of three alternating runs of 4 s on 8 cores:

| Concurrent call | Before | After |
|---|---|---|
| A write to another page, on another node | 117 of 1,723 | 0 of 483 |
| The same on this node | 102 of 2,178 | 0 of 2,086 |
| Another `mmap` | 22 of 416 | 0 of 523 |

A thread that read 4 KiB into private memory, beside 150 write-backs/s, made 8,700-10,000 calls/s before
and 8,100-11,100 after.
