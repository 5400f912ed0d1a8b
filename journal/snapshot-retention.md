# What snapshots retain

**Problem.** Blocks are copy-on-write, but records change in place, on any node and under their own locks. A snapshot must keep both, without a shared lock on a free, and
without a cost for scratch files. [The manual](../docs/design/snapshots.md#retention) has the result. Only that design was built; the other options were rejected on paper.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Which blocks does a snapshot need? | Reference counts: each free needs the lock of a shared counter | Birth epochs: a free is a local comparison |
| Where is the old state of a record? | One inode file per snapshot: all nodes write one structure. A block per copy: 8 times the space, and unlinking a copy rewrites the newer ones | A record, chained from the live one |
| How is a copy freed? | Under the lock of its origin in EX: each hourly destruction would stop every changed shared directory, and drop the cached pages of every changed file | Weak links, so the origin never changes. It costs at most one unneeded copy per record |
| Where does a copy name its origin? | In the envelope or a new field: a full inode or bucket has no free byte | In a field that no snapshot needs |
| How are dead lists divided? | By first and last snapshot: up to 32,896 lists, whose index exceeds a system file | By last snapshot. An entry is read again whenever its last snapshot is destroyed, and the space that only one snapshot retains is unknown |
| Where does the record for a copy come from? | A claim in each operation: about 40 call sites, some in downconversions, which must not fail | 64 spare records per node, which the admission checks. Bookkeeping fields change without a copy |

## Measurements

The simulator counted 2,000 scratch files (`SnapshotScratchCostTest`, seed 1):

| Directory | Snapshots | Lock messages | Disk commands | Written bytes |
|---|---|---|---|---|
| Private | 0 | 0 | 8,340 | 10,420,224 |
| Private | 24 | 0 | 8,349 | 10,448,896 |
| Shared by 4 nodes | 0 | 7,139 | 8,293 | 8,631,808 |
| Shared by 4 nodes | 24 | 7,192 | 8,286 | 8,704,512 |

The messages vary by 2% between seeds. With names of one length, the private case had up to 1.8% more commands, most of them publications of the usage. Varied lengths removed that,
probably because each checkpoint no longer follows the same call.

The next runs used real mounts on a busy machine with 32 cores, so the times are rough.

| Run | Without snapshots | With |
|---|---|---|
| `bench farm --scale 0.05 --rate 2000` on 16 nodes, about 15 s after 24 snapshots, one run each: disk commands per scratch file | 4.62 | 4.66 |
| The same: lock messages per scratch file | 5.23 | 5.37 |
| The same: scratch p99 | 14.6 ms | 17.4 ms |
| `rm -r` of 32,000 files on 4 nodes, while the cleaner read the copies of each freed inode | 4.6 s | 8.9 and 8.0 s |
| The same, since the entry of a freed inode names the preceding epoch | 1.5 and 3.1 s | 2.6 and 2.0 s |
| `snapshot destroy --wait` afterward; the slowest concurrent create and unlink took 70 ms | | 5.1 to 8.7 s |

## Faults that tests and review found

| Fault | Found by | Fix |
|---|---|---|
| A `fallocate` that changed only the size had no admission, and so no spare record | Model check | It is admitted. A test makes random changes the first of their daemon |
| An overwrite on a full volume had none either | Review after that | It claims them before it borrows, and does not move back across an epoch |
| After a live upgrade, the daemon read the snapshot table under its space lock, while the table's writer recalled the pools | Model check on nearly full volumes | The handover passes the epochs |
| A forwarded write that waited for the pool of its dead sender applied after its deadline. This needs no snapshot | The same | The deadline is checked after the last wait |
| A prune request shortened the epochs of a retained bucket in the same batch | Review | Only an unneeded entry gets new epochs |
| On a full volume, a snapshot made the write-back of executed stores fail | Review | They use the reserve, and further retained pages are refused |
