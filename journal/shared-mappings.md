# Shared mappings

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
