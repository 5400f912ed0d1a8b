# Coherent shared mappings

## Problem

Release 1.1 let every node dirty the same page, and merged the write-backs by comparing them with
twins ([shared-mappings.md](shared-mappings.md)). A store was invisible until then. SQLite in WAL mode lost
66 of 400 committed rows on two nodes, a counter under `flock` lost 97 of 200 increments, and `cp` copied
zeros because `SEEK_DATA` ignored dirty pages. On a full volume, 6 of 12 links exited 0 with a corrupt program.

FUSE reports no store, but it reports the READ that must precede one.

## Options

| Question | Option | Verdict |
|---|---|---|
| Exclusion | Write back at `close` and at an unlock | Does nothing for SQLite's shared index, or for atomic instructions |
| | A second lock type for pages | Every `stat` and `read` of any file would need it too |
| | Write back inside the downconversion hook | The hook issues no guards, so a local truncation cannot finish, and the kernel withholds write-backs until it does |
| | Pin the inode lock in EX, and flush before the downconversion starts | Chosen. It needs no new message, so it works under protocol 1.1 |
| Local `stat` and `SEEK_DATA` | Report every writable page as data, and the current time | The time would move without a store, which fails `tar` |
| | `sync_file_range` through the mount, which keeps the pages | Not built. It needs a path, and a daemon that waits for its own mount |
| | Drop the pages, which writes them back | Chosen. The program faults them in again from the daemon's cache |
| Kernels before 6.16 | Keep the twins | They lose no store, but another node can still read before the write-back arrives |
| | `fsync` through the mount | As above, and it waits for the kernel's inode lock without a bound |
| | Pass through that lock, then send a marker with `FUSE_NOTIFY_RETRIEVE` | Chosen |
| Live upgrade | Hand over pins and reservations | 1.1.1 could not take them |
| | Flush before the handover | Chosen. Only the twins that 1.1.1 passes on are still merged |

## Decisions

- **A flush waits for no other node.** It needs write-backs, which run under the pin, and at most a local
  truncation, which does too. Stores are never forwarded, since the server would recall the file. The first
  version forgot the reverse case: a server with a dirty page applied forwarded writes, which the page then undid.
- **Page READs are validated at the reply,** by a version per file, instead of excluding flushes. A flush that
  queued behind a READ could wait for a `copy_file_range` whose source another node has pinned.
- **Changes wait for READs that have already waited.** Otherwise parallel writers starve a fault.
- **The hold time starts at the first reply,** not at the grant, so a slow disk cannot livelock two nodes. It
  first doubled from 1 to 16 ms while one thread faulted on one page without storing. With 140 runnable threads per core,
  a caller needed longer than that to wake, lost its page each time, and queued again behind 63 nodes: a `sendfile` took up to 74 s.
  The hold now lasts until `/proc` shows that the thread has run, between 1 and 512 ms. A thread that never sleeps holds it for about 40 ms.
- **Holes are reserved at the READ.** A load from a hole of a full volume therefore raises `SIGBUS`, as on tmpfs.
  Serving it unreserved would make a later store vanish.
- **A loss has four reports,** because programs differ in what they call after their last store: `fsync` and
  `close`, the next fault, `rename` and `link`, and a signal for a process that has closed its descriptor. `close`
  waits for queued pages, since a lapse of the lease answers write-backs before their outcome is known.
  At first `close` consumed the error, as `fsync` does. The `exec` of any child process then swallowed it.
- **`MappedReadWriter` stays.** The kernel pins the buffer of a `read` before the daemon hears of it, and a flush
  drops pinned pages. Coherence makes flushes more frequent, not less.

## Results

Linux 7.3 on a machine shared with other builds, one run each, so the times only show the order of magnitude.

| Check | Result |
|---|---|
| SQLite in WAL mode on two nodes | 0 of 400 committed rows lost |
| A counter under `flock` on two nodes | 0 of 200 increments lost |
| Links on a full volume, with `bfd`, `gold` and `lld` | 0 of 9 corrupt |
| `ping_pong -rw -m` on 1, 2 and 3 nodes | Data increments of 1, 2 and 3, at 17,000, 200 and 100 locks/s per node |
| Atomic increments beside `pwrite`, `pread`, `ftruncate`, hole punches and `stat` of the same pages | Nothing lost or stale: 3 nodes for 10 s, and 2 nodes for 40 s on Debian's 6.12 in QEMU |

On the emulated 6.12, the slowest call of the last check took 5.3 s, and 0.8 s without the writes and truncations. The
likely cause is the barrier's timeout: a `write` holds the kernel's inode lock while it waits for a page whose READ
waits for the flush.

## Cost

A scratch file and a read-only open gain no message, request or disk command. A `write` gains one insertion
into a hash table. Read-only descriptors map as before, under the shared lock.

Moving a dirty page to another node takes the three messages of a lock transfer, one invalidation, one WRITE
per dirty page, one commit and one READ. Before Linux 6.16, a flush adds one request for each barrier.

## Limits that remain

- `copy_file_range` discards whole pages of its target after the reply. Refusing every unaligned copy would be simplest, but the kernel's
  fallback commits 64 KiB at a time. The first `O_RDWR` open waits for a running copy instead.
- The barrier's timeout stays. Nothing shows who holds the inode lock, or whether `fuse_set_nowrite` is in force. `WritebackTmp` in
  `/proc/meminfo` counts withheld pages, but for all mounts and with per-CPU lag.
- A process that checks none of `close`, `fsync`, `rename` and `link` misses a loss ([later fix](bugs/lost_stores_error_forgotten.md)).
