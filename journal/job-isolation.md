# Isolating the jobs of a node

## Problem

The kernel has one queue for all requests of a mount. One job with 256 processes raised another's p99 for cached reads from 0.4 ms to 100 ms.
With 160 reads of 1 MiB that waited for an isolated node, the daemon stopped reading that queue, and every call stalled for 16 s.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where requests wait | In the kernel | It is first in, first out, also with cloned descriptors |
| | In the daemon, before their start | Chosen. A waiting read has no data, so it is charged only when it starts |
| Large writes, which arrive with their data | A higher limit of memory | Any limit can fill |
| | Execute them at once, free the data, and delay the reply | Chosen. A writer sends nothing until it has the reply |
| Who gets an equal share | Each thread | A neighbor with 450 calls per second already exceeds 1/257 of the daemon's rate |
| | Each control group | Needs a read in `/proc` |
| | Each process group, and each thread within it | Chosen. One `getpgid` per queued request |
| When | Always | A coroutine and a system call for each request of the main job |
| | After 80 requests or 2.5 MiB without an empty kernel queue, or with 32 MiB of large transfers running | Chosen |

Writes that wait for a lost node keep their data, and no reply can be delayed. The limit of memory is therefore lifted while a member is unreachable.
The kernel sends one write per file at a time.

## Results

One node of two, on 12 cores of a busy machine. The job has 256 processes, and its neighbor reads a cached file of 16 KiB every 2 ms. Two to five runs of 3 s.

| Job | Neighbor's p99 before, ms | After |
|---|---|---|
| None | 0.4 | 0.4 to 1.3 |
| Writes of 1 MiB | 43 to 63 | 1.6 to 3.0 |
| Uncached reads of 1 MiB | 33 to 64 | 1.9 to 2.1 |
| Cached reads of 1 MiB | 99 to 129 | 0.5, one run |
| Cached reads of 4 KiB | 5.1 to 5.5 | 0.4, one run |
| Creates | 15 | 2.4, one run |

The flood of 4 KiB reads lost a fifth of its rate. The rest of the tail is presumably the commits, which run on the event loop.

## Mistakes

- Replies that were paced to 8 GB/s admitted more writers than the window before the first one arrived, and one run had a p99 of 21 ms. They are paced to 3 GB/s.
- The frame of a delayed write kept a reference to its data, which no counter showed. 256 writers took 285 MiB with `cache_size=64M`, instead of 113 MiB.
- Uncached reads seemed to lose half of their rate. In the old version, the flood of writes had starved the creates of its own files, and empty files read quickly.

## Directories

Pruning skipped directories, so 300,000 of them took 869 MiB with `cache_size=64M`. Each now counts as three files, which gives 103 MiB.
The dentry of an absent name keeps its directory, and has no inode to prune. So all unused dentries are dropped when directories have exceeded
1.5 times the limit for 2 s. A node that looks up one absent name in each then takes 100 MiB, against 201 MiB with 10 s.
