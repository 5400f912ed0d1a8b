# Threads that write the replies to reads

One mount served about 65,000 cached reads/s however many threads asked. The event loop also made the `writev` of each reply, which copies
the data and wakes the caller.

## Options

An earlier study built each option into release 1.3.1. Its figures are thousands of cached 16 KiB reads per second on 32 cores, as medians of three to nine short runs.

| Option | 1; 8; 32 threads | The main job | Why not |
|---|---|---|---|
| One loop | 42; 72; 67 | | |
| `/dev/fuse` and epoll through one io_uring | 36; 66; 71 | Unchanged | No gain |
| FUSE over io_uring, one thread for all queues | 39; 70; 74 | Unchanged | No gain |
| The same, a thread per CPU and a mutex | 52; 286; 255 | 22% more CPU per file; the capacity fell from about 16,000 to 10,000 files/s | A crash of the daemon fails calls with `ECANCELED`, RESEND ignores ring requests, and no release could take over the mount |
| 8 threads on cloned descriptors, with a mutex | 26; 77; 233 | Not measured | Slows one caller |
| Binding the loop to the CPU of a lone caller | 48; 69; 62 | Worse | Helps only one caller, by 3 times on saturated CPUs |
| **2 or 4 reply writers** | 38; 147 to 165; 150 to 199 | Unchanged | |

## Design

The loop still reads and executes every request. `OffloadPolicy` activates the writers while requests queue and the replies cost a tenth of the loop's time.
The study counted requests instead, which would never activate them for large reads. There is one writer per four CPUs, at most four.

**Invariant:** an offloaded reply changes nothing but the buffer of its caller, and that buffer is no page of the volume. So only direct READs
outside a split call qualify, and none does while a file of the mount has writable pages. A handover and an unmount wait for the queues.
A crash needs nothing new, since the kernel resends an unanswered READ.

## Result

`rollfs bench cached-read --duration 2s` on an idle machine with 32 cores, a development build of 1.4.0 against the same with the writers, in three alternating runs. Thousands per second:

| Phase | Threads | One loop | With writers | Target |
|---|---:|---|---|---|
| 16 KiB | 1 | 31 to 40 | 28 to 35 | |
| | 8 | 65 to 70 | 139 to 145 | 150: missed |
| | 32 | 60 to 66 | 173 to 191 | 200: missed |
| 128 KiB | 8 | 24 to 26 | 62 to 69 | |
| | 32 | 22 to 24 | 67 to 71 | |
| Open, 16 KiB, close | 32 | 15 to 17 | 15 to 17 | |
| 16 KiB beside 32 busy loops, 1 s | 1 | 9.7 to 12.3 | 10.2 to 10.8 | No slower |
| | 8 | 35 to 41 | 39 to 75 | |

One thread was slower in each of the three pairs at 16 KiB, by 10 to 14%, but not at 128 KiB or with `open`. The writers should be inactive then, and the cause is not known.
Both builds had the optimization profiles of 1.3.0, which do not match the changed `send_result`.

## Open

- The replies to OPEN, FLUSH and name changes are still written by the loop. Waking their callers takes a quarter of a [restore](tree-commands.md).
- The loop's own work per READ has not been profiled, and the writers have not run under ThreadSanitizer.
- One writable mapping disables the writers of its whole mount.

The first test unmapped a dirty page while readers ran, and deadlocked: `munmap` waits for the write-back with the address space locked, which the test shares with its session.
