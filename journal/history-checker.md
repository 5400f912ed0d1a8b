# The history checker

## Problem

Decide from a record of millions of calls, some with unknown outcomes, whether real mounts kept the
promises, without knowledge of the filesystem code or of the injected faults.

## Decisions

- **Unique values instead of a search.** General linearizability checking is exponential, and failed
  writes, which never end, are its worst case. With one write per value, a register is linearizable
  unless two values each have a call that precedes a call of the other (the zones of Gibbons and
  Korach). That is a sort and a sweep. A test compares it with an exhaustive search on 30,000 random
  histories.
- **Two passes.** The condition is symmetric, so a single pass also blames a correct read of the
  newer value. The first pass orders values by their writes alone and removes the stale reads.
- **Four workloads are registers.** Overwrites, renames onto a name, orphans, and the cycle write,
  shrink, extend all reduce to unique values. Truncation has one writer per file, because an empty or
  zero-filled file would not say which of several truncations made it.
- **Logs are checked against their final contents.** Recording every record that every reader sees
  is quadratic in the node count. A read records only the length and a digest of the prefix.
- **A missing name is judged through a directory descriptor.** By path, the bare mountpoint of a
  killed node also answers `ENOENT`.
- **Orphans may fail only with evidence of a fault,** since the record does not show fencing. A
  healthy node that stalls for another node's recovery also has such evidence, so this misses errors
  during recovery. `--faulty-nodes` closes that gap.

## What it finds on a local filesystem

With 4 paths to one tmpfs directory, a 3 s run reported 13 torn or corrupt reads among 35,000:
tmpfs does not make reads atomic with respect to writes. So the tests that expect no violation use
one mount or take turns.

## Mappings, sizes, times and permissions

| Problem | Option | Verdict |
|---|---|---|
| A fault may undo a store that has been executed | Call `msync` inside the recorded write | Checks nothing about unsynchronized stores |
| | Record the store with its own times, once a later `msync` has succeeded | Chosen. Otherwise its outcome is unknown, and local loads of it are dropped. A silent loss is a stale read |
| `SIGBUS`, and the barrier after a lost lock, hit a whole process | One child per client, which runs closures | Chosen. The threads have private descriptor tables, so a child inherits nothing of a paused node |
| Overlapping `RWF_APPEND` calls are misplaced by the kernel | Take turns by the log's length | The next node could start before the append has returned |
| | Take turns through another file | Chosen |
| Times and modes do not name their change | Bound each observation by the changes that must and that can precede it | Chosen: two sorted arrays per object |

Against release 1.1.1, on 3 nodes, 12 s gave 2,975 violations in `mapping`, `growth` and `time`, among them 266
`wrong_position`, 482 `stale_time` and 356 `unstable_time`. `barrier` gave `conflicting_locks` after pauses of 7 s.
`permission` passed until a second client kept truncating the file.

The first runs on the new code found four faults, all without any injected fault:

| Symptom | Cause | Fix and cost |
|---|---|---|
| Thousands of stale and corrupt reads of other files, only beside `growth` | A recycled request kept the mark of an `RWF_APPEND`, so later writes were appended | The whole request is reset |
| `stat` on a truncating node showed the old size after another node had seen the new one: 1 in about 5 runs | The truncation now waits for other nodes after releasing the lock, and a conversion to PR kept the kernel's attributes | That conversion invalidates them: one notification, and one GETATTR if they are used again |
| The same, with the new modification time: 53 of 1,500 rounds after the first fix, and 0 on 1.1.1 | Until it has processed the SETATTR reply, the kernel limits a GETATTR reply to the old size | A GETATTR of another thread waits for that, once per extending truncation. 0 of 1,500 |
| An `open` succeeded after `chmod` had returned | Inferred: the delayed reply of a truncation made the old mode the last one sent, against which OPEN was checked | OPEN is checked against the inode. It needs its lock in PR, only for files whose permissions have changed |

None of these adds work for a scratch file, or for an `open` of a file whose permissions never changed.

One violation under faults was the checker's. `sendfile` missed an append that had not returned, but that `SEEK_END` on
another node had seen. The size reaches the kernels one by one, and P2 starts at the return, so transfers are now
compared with returned appends only. Every other call is still compared with every earlier observation.
