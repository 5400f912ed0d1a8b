# Removing, copying and restoring trees

**Problem.** `rm -rf` of 100,000 files took 200 s, and `cp -a` from a snapshot about 870 s, without the seals. Each makes one call at a time, and each call waits for a commit.
The targets are 10 s and 40 s. **Neither is shown to be met.**

## Decision: ordinary calls on many threads

The kernel then checks every permission, and no daemon, protocol or format changes. Work inside the daemon would have to repeat those checks and invalidate the kernel's names.

| Choice | Why |
|---|---|
| A worker takes the newest directory among those with the fewest workers | The kernel holds a directory's lock across each unlink and its commit, so only different directories share commits. Newest first bounds the open directories |
| `O_PATH` descriptors, and `/proc/self/fd` for attributes | One code path for all file types, which opens no FIFO and follows no link |
| Each entry verifies the names of all its ancestors | Descriptors alone keep removing in a directory that a user has just moved to safety. The cost is quadratic in the depth: 2,000 levels took 29 s to copy and 49 s to remove |
| A private staging directory, also for `tree copy` | Repeating `cp -a A B` after an interruption gives `B/A`. And nobody can swap names under root's `chown` |
| Only a source in a snapshot resumes | A live one would need a comparison in both directions |

## Measurements

Two local nodes, a disk latency of 500 us, the optimized daemon of 1.3.1, and 100 directories of 1,000 files of 8 KiB. Single runs on 32 cores with a load average of 100 to 550 from builds,
so only the counts can be trusted.

| | Time | Requests per file | Commits per file | The daemon's thread: running, runnable |
|---|---|---|---|---|
| Remove, under a snapshot | 32 to 36 s | 2.3 | 0.12 | 17 s, 6 s |
| Restore | 76 to 92 s | 15.4 | 0.7 | 57 s, 17 s |
| Copy from tmpfs | 36 to 41 s | 7.1 | 0.4 | 26 s, 8 s |
| One directory of 5,000 files: remove, restore | 12.2 s, 4.7 s | | | |
| 1,000,000 empty files: copy, remove | 329 s, 343 s | | | |

The command needs 13 MiB for 5,000 files and for a million.

| Change | Gain |
|---|---|
| Unlinking a listed file without opening it | 3.1 to 2.3 requests |
| Keeping the descriptor of a new file, not listing its extended attributes, and one `SEEK_HOLE` for a file without holes | 19.4 to 15.4 requests |
| No seek for a small file whose blocks cover its size | One more request. Undone: preallocated blocks hide holes |

The daemon's one thread is the limit. In a profile of an `-O1` build, waking the caller of each reply takes 25% of a restore, and all system calls 47%; in a removal those take 41%.
So cheaper replies help both, and an idle machine must be measured first.

## Left: one huge directory

Its removal takes 2.4 ms per file on any number of threads, so 100,000 files take about 240 s. Creates do not have that limit, since the daemon defers their commits. Nothing is built, because the directory code was being rewritten.

| Option | For | Against |
|---|---|---|
| The command opts in to UNLINK replies before their commit, and ends with an `fsync` | The kernel still checks permissions and updates its names. About 10,000 files/s, if a request takes 50 us (estimated) | A crash undoes removals that local programs have seen, and a rejoin must drop the kernel's absent names |
| One request with a batch of names | No early reply, and no lookups, so it also halves the requests of ordinary trees | The daemon alone checks permissions, without security modules, and can invalidate names only after its reply |

The first is smaller. The p99 of the main job beside these commands is not measured either.
