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
