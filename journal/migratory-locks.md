# Migratory locks, and the round trips of shared names

A design. Nothing of it is built. [M] is measured, [S] is read from the source of `545ff0fb`, and [R] is reasoned. Paths are below `src/`.
N is a network round trip and D a disk round trip.

## Method

Eight mounts of a build from shortly before that commit, on a machine with a load average of 50. A count is the time of a call divided by an injected
latency of 10 ms, with a slow network, a slow disk, and both. The medians of the next table also subtract the time without latency. Each case ran once or twice. Message counts come from `rollfs status --json`.
No message was traced, so each attribution to a line is [S], and agrees with the measured sums.

## Shared create and mkdir: the benchmark measured the start of a term

Four nodes take turns in a new directory. These are medians [M]:

| | Target | 15 samples | 80 samples | Network; disk alone, 80 samples | Calls 1 to 7 |
|---|---|---|---|---|---|
| Create | 4 | 7.2 | 4.1 | 2.1; 1.1 | 6 to 11 |
| `mkdir` | 5 | 9.2 | 5.2 | 3.1; 1.1 | 8 to 16 |

A [term](directory-terms.md) opens after 8 changes (`fs/directory/directory_terms.cpp:14`), so the median of 15 samples is a call without one, or one that waits for the opening.
That explains the 7.7 and 7.1 of an earlier run. The counts also depend on the latency: at 20 ms, `mkdir` takes 13.1 [M], or 260 ms, and a term needs a mean interval below 200 ms.
**Report the first calls and the steady state separately.** The steady state misses both targets by 0.1 to 0.2.

| Wait in a term | Create | `mkdir` | Line | Cheapest change [R] |
|---|---|---|---|---|
| The name lock, with the bucket lock beside it | N | N | `fs/directory/name_resolver.cpp:182` | None: an exact `ENOENT` needs it |
| A callback to the node that is inserting into that bucket | 0 to N | 0 to N | The same file, 165 | Complete bucket values do not remove it |
| The read of the changed bucket, and that node's home write | 0 to 3 D | 0 to 3 D | `fs/directory/bucket_cache.cpp:73`, 360 | Step 4. A value holds only 46 bytes of entries |
| The index lock of the new directory | | N | `fs/operations/entry_operations.cpp:143` | Step 1: `RecordPool::prefetch_inode_locks` omits it |
| The commit | D | D | The same file, 275 | None |
| The announcement, except on the term's server | N | N | `fs/directory/directory_terms.cpp:166` | None: a time must be durable before it is shown |

So neither call needs a migratory lock. Without the bucket's waits, which grow with the rate of background insertions, both would take 2 N + D.

## Shared append: 4.2 against a target of 2.5

Eight nodes open a log, append 256 bytes and close it, in turn, 120 ms apart. The median is 4.2 [M]:

| Wait | Line |
|---|---|
| N: the request for the inode lock, in EX after a prediction | `fs/inode/inode_cache.cpp:180` |
| N: the callback to the previous writer, whose home write is long complete | `fs/inode/file_data.cpp:64`, 473 |
| D: the read of the partial last block | The same file, 312 |
| D: the commit | The same file, 475 |

**A quarter to half of the writes take 8 to 9 instead of 2** [M], which gave a median of 7.1 in a run at 20 ms. It never happened at 3 ms, or without network latency.
The probable cause is the timeout of 20 ms in `fs/forwarding/write_forwarder.cpp:103`. A conversion with a callback takes 2 N and exceeds it, so the write is forwarded to a cold server.
That node has then not appended itself, gets no prediction, and does the same next time. A congested network would trigger it too [R].

## Design

| Option | Verdict |
|---|---|
| The master answers a PR request for a migratory lock with EX | Rejected. A grant above the [bound](lock-bounds.md) of the request waits for a mirror update (`dlm/lock_mirror.cpp:115`). That is one N, as much as the conversion that it saves |
| Release after each write | The file is still open, so the hook would take a watch lock first (`fs/open_files/open_files.cpp:149`), and the next writer would publish its size |
| Read the last block at the grant | Still in series: the write follows the open at once |
| **Release at the last close, with the last block in the value** | Chosen. The lock manager needs only larger values |

The value of an inode lock gets two fields, which only `src/fs` interprets: the slot of the last writer with a *migratory* bit, and the used bytes of the last block.

1. A node that writes sets the bit if the value names another last writer, and clears it if the value names this node.
2. With the bit, it releases the lock at its last close. For a read-modify-write of an open file, it releases after the write, as `LockPredictor::handle_update` does today.
3. A node that gives up such a lock without having written clears the bit, if it holds EX.
4. A node that has written the file within 60 s requests EX at once, as today. Any other requests PR, and converts when it writes.

An append then takes N + D, and 2 N + D on a node's first visit [R]. Within 2 D of the previous one it still waits for the home write, so busy logs keep [forwarding](write-forwarding.md).

*Invariant:* a record is at home before another node holds its lock in EX, and an attached block is used only if it matches the checksum in the record of the same value.
The bit is a hint, so it goes through `apply_hint`.

| Race | Rule [R] |
|---|---|
| The value is lost, trimmed or discarded by a version change | The home and the block are read, as today |
| The release marks the file as contended (`fs/inode/file_data.cpp:74`), so the next append is forwarded | `record_revocation` requires a conflicting request |
| The block has no checksum, is unwritten, deferred, or beyond a lost offset | No attachment |
| A write in place, or a store through a mapping | It needs EX, whose first use clears the value (`fs/inode/inode_cache.cpp:33`) |
| The block is damaged on the disk | The append copies the intact attachment to a new block |
| A writer always releases, and so never learns that it is alone | Rule 1: the value names it again |
| 131,072 retained values of 4.6 kB are 600 MB | The master limits their bytes instead of their count |
| Reports and the handover state grow | They carry no value above 512 bytes. Zero is always a valid value, except for an owner, which therefore attaches nothing |
| Many readers each get the attachment | Only a release to NL attaches |
| A standby master is built | Its promotion discards all values |

**Gate:** `kLockAttachmentFeature{kProtocol14}`. There is no new message. Release 1.3.1 accepts at most 512 bytes, and a version change already discards all values.

## Build order

| Step | Files and functions | Test, by counts | Gain [R] |
|---|---|---|---|
| 1. Prefetch index locks once a node makes directories, and no inode locks for the two other records of one | `RecordPool::prefetch_inode_locks`, `prepare_inode`. Directories need their own end of the pool | The second `mkdir` awaits no index grant | `mkdir` 5.2 to 4.2. It sends 10.7 messages for open and inode locks, and a create 4.1 [M] |
| 2. Derive `kLockTimeout` from the measured round trip, and count a forwarded append for the prediction | `WriteForwarder::lock_or_forward`, `InodeCache::evict` | No forwarded write at N = 20 ms | Removes the mode at 8 |
| 3. Values of up to 4,608 bytes | `LockValue::kMaxSize`, `dlm/lock_codec.cpp`, `LockMaster::trim_retained_values`, `write_lock_value`, `dlm/lock_report.cpp` | Codec, fuzz target, rollback with large values | None |
| 4. Whole buckets in values | `bucket_value.h`, `BucketCache::make_value`, `restore_from_value` | No bucket read in the turns above | Create and `mkdir`: up to 1 D. Measure the masters' traffic |
| 5. The last block | `encode_inode_value`, `FileData::pass_record`, `InodeCache::load` | No read in an append; a wrong checksum falls back | Append 4.2 to 3.2 |
| 6. The bit | A new `fs/policy/migration_policy`, called from `FileData::write_locked` and `OpenFiles::record_close` | No callback in turns; no release by a single writer | Append 2.2 |

Steps 1 and 2 need no gate. Step 6 deletes `LockPredictor::handle_update`, `remote_update_credit_` and `HandoffState::kUpdated`, if ping-pong keeps its rate.
`updated_inodes_` and `appended_inodes_` merge, but stay, because the master does not raise modes. Incomplete inode values can go once protocol 1.3 is retired.
The rest of `LockPredictor` goes with [delegations](delegations.md).
