# Delegations

A design. Nothing of it is built. The method and the marks [M], [S] and [R] are those of [migratory locks](migratory-locks.md#method). Paths are below `src/`.

## Problem

Node A creates a scratch file, B opens it, A unlinks and writes it, and B reads it. That takes 11.0 round trips in series and 47 to 51 messages [M], against targets of 6.5 and 15.
A local scratch file takes 3.0 and 4. Of the messages, 12 are for the inode lock, 7 for the name lock, 6 for the open lock and 5 for the watch lock. The others have no counter.

| Call | Mean [M] | Wait [S] | Line | Without delegations [R] | With them [R] |
|---|---|---|---|---|---|
| Create | 2.2 | N: the name lock. D: the commit | `fs/directory/name_resolver.cpp:182`, `fs/operations/entry_operations.cpp:273` | 2 | 2 |
| Open on B | 3.4 | 2 N: the name lock, with a callback to A | `name_resolver.cpp:182`, `fs/directory/pending_names.cpp:245` | 2.5 | 1.5 |
| | | N: the open, inode and watch locks, whose number B has just learned | `pending_names.cpp:92` | | |
| Unlink | 2.8 | N: the inode lock in EX, or 2 N if B has not released it at its open. D: the commit | `entry_operations.cpp:358`, 394 | 2 | 1 |
| Write | 2.1 | D: the commit. N: the size, to B | `fs/inode/file_data.cpp:376`, 382 | 2 | 2 |
| Read on B | 0.5 | The inode lock, requested only when the data arrives | `fs/open_files/data_pusher.cpp:34` | 0 | 0 |
| Sum | 11.0 | | | 8.5 | 6.5 |

With a slow disk alone, 16 of 60 unlinks took 3 D instead of 1 [M]. That is the time of a home write and its verification. The probable cause is the
[needless downconversion of an owner](lock-owners.md#what-is-left), at `file_data.cpp:85`. It was not traced.

## Options

| Option | Verdict [R] |
|---|---|
| The callback names B, and A sends it the inode number. B requests the inode lock before A's commit. No needless home write | 8.5, with as many messages. Only the last part is worth building, since delegations would delete the others |
| An owner commits the unlink in PW, during its conversion | Saves 1 more, but a replay would change the record under B's PR lock. That needs the recovery rule of delegations, without their gain in messages |
| Delegations whose references rely on the [period for claims](reference-claims.md) after A's failure | No new report, but a slow and healthy B would lose its open file |
| **Delegations** | The only option that reaches either target: 6.5 and 11 to 13 messages. It has no slack in round trips |

## Design

A keeps the name, open and inode locks in EX, and serves up to two *delegates*. It delegates only a regular file that it has created and has open, whose name is pending,
and whose open lock is still private. Everything else takes today's path.

*Invariant:* while a delegate has a copy or an unregistered reference, A holds the inode lock in EX and the open lock, and no call sees a change before its commit and all its invalidations are complete.

| Message | Route | Meaning |
|---|---|---|
| `LockRequest::may_be_forwarded` | B to master | Set by a lookup. The master grants a free lock as today |
| `LockQuery` | Master to A | Sent instead of a callback, if A is the only holder, in EX, is reachable, and the queue is empty. The master keeps no state |
| Grant or refusal | A to B | The name, the record and a grant number. After a refusal, or any new view, B repeats its request without the flag |
| Invalidate | A to B, acknowledged | Concurrent with the commit of the unlink or a write. Omitted if B has no valid copy |
| Update | A to B, acknowledged | After the commit of a write: the record and up to 256 KiB of data |
| Return | B to A, deferred | At B's last reference, with the grant number |
| Recall | A to B, acknowledged | B drops its copy, takes ordinary open and watch locks, and answers |

**Recall is the default.** Only the unlink and the write invalidate; any other EX use in `InodeCache::lock` recalls first. On B, only lookup, `stat`, a read-only open and a read of
a valid copy use the delegation. Any other call takes the inode lock, whose callback recalls. So renames, mappings, seals, ACLs and quotas need no rules of their own.

**Gate:** `kDelegationFeature{kProtocol14}`, for the flag, the query and a new `Channel::kDelegation`. No disk format changes. A node recalls and returns everything before
a handover, an unmount and a version change, so the handover state is unchanged too.

## Races

† marks the rules that an earlier exhaustive model checked, with 18,997 states, one delegate and no kernel caches. It assumed today's barrier. The others are [R].

| Race | Rule |
|---|---|
| The create's commit is deferred † | The grant waits for it |
| A query arrives during a change of the file | Refused. The handler of a query waits for nothing but a commit |
| A recall in the open lock's hook waits for B, which waits for that lock | Only the inode lock's hook recalls. A delegation holds an `InodeReference` on A, so the open lock can drop to PR at once, and no further |
| A and B each unlink a file that they have delegated to the other, under their kernels' directory locks | A delegated lookup has an entry timeout of 0, so an invalidation needs no directory lock |
| The name enters its bucket, or another node requests its lock | No recall: B caches no name |
| A treats the file as private, and keeps a write in its cache | `ReferenceTable::is_only_holder` and `is_private` are false while a delegation exists |
| A return crosses a second grant † | It names the grant |
| A closes the file after a recall † | Only a return restores privacy |
| B fails † | Changes wait for its recovery. A then ends the privacy for good, and drops the delegation's reference |
| B is fenced, and the orphan's [deadline](orphan-deadlines.md) has started | It cannot have: the mark follows the last reference. B's failure also clears `reclaim_time` |
| A fails † | Before it confirms the view of the replay, B drops its copies and registers its references. Masters accept those beside A's EX |
| A grant arrives after A's eviction † | Dropped |
| A and a master both fail † | B never reports its copy as a lock, which would lower A's proxy mode |
| B's registered PR reaches a rebuilt shard beside A's proxy EX | `tighten_proxy_modes` lowers A's open lock to PR, which is harmless: that lock covers no data |
| The directory has a term, and the unlink is a lasting change | The announcement follows the commit as today, and adds N |

**The main risk is the stall bound.** The confirmation then waits for lock masters, so overlapping failures add up further. [Recovery without a barrier](barrier-free-recovery.md) limits
that wait to locks that are marked as delegable. Those locks are requested in bulk before their files exist (`fs/space/record_pool.cpp:110`), and stay cached [S].
So the mark would cover every file that a node has created and still caches, not only recent ones, unless the node clears it lazily when the name enters its bucket.

## Build order

| Step | Files and functions | Test |
|---|---|---|
| 1. Trace and remove the needless home write | `FileData::prepare_downconversion`, `CachedLock::apply_conflicts` | No home write for a second-node file. Gains about 0.5, with no gate |
| 2. Forwarded requests, unused | `dlm/lock_codec`, `LockResource::apply_request`, `LockClient::acquire_for_update`, `LockHooks::handle_query` | `lock_random_test` with refusals and moving shards |
| 3. Registration beside a failed holder, unused | A kind of `LockReport` with an acknowledgement, `LockMaster::handle_report`, `LockMirror` | The reclaimer's EX waits for it, also after a rebuild |
| 4. Grant, return and recall, disabled. Every change recalls | New `fs/delegation/{codec,server,client}`, `NameResolver::lock_entry`, `ReferenceTable::acquire_first`, `InodeCache::lock`, `FileData::prepare_downconversion` | The open takes 3 messages; the fuzz target |
| 5. Failures, handover and rollback | `membership/quarantine/client.cpp` awaits a callback before it confirms; `OrphanReclaimer` | A directed test for each row above |
| 6. Invalidate and update | `unlink_locked_name`, `FileData::write_locked` | At most 15 messages |
| 7. Enable | | The seeded simulation, the history checker, and three overlapping failures within 30 s |

Step 7 deletes `LockPredictor::handle_first_lookup`, `handle_open` and `handle_first_write`, and `DataPush::requests_lock`.
**Name values, name ownership and `acquire_for_update` stay,** although the first design deleted them. [Every new name is pending](general-pending-names.md) now,
and they spare the first reader of a closed or renamed file its insertion. `DataPusher` stays for ping-pong.
