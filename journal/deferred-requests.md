# No convoy behind a suspect

A design with a model. Nothing of it is built. [M] is measured, [S] is read from the source of `545ff0fb`, and [R] is reasoned. Paths are below `src/`.

## Problem

One of eight nodes goes silent after using scratch files in a directory. One second later a second node makes a call there, while a third keeps creating scratch files.
These are from one run on a loaded machine [M]. The call itself takes 4.7 s in every row, which only a recovery can end. The target for the bystander is 1 s.

| Call | Bystander's slowest file | Its request [S] |
|---|---|---|
| None | 0.02 s | |
| Create, rename, unlink | 0.4 s | The times or bucket lock in EX, with withdrawals (`fs/policy/lock_withdrawal.cpp`) |
| Listing | **1.45 s** | The lock of the pending names in PR, with withdrawals (`fs/directory/name_exclusion.cpp:147`) |
| `mkdir` | **4.6 s** | The index lock in EX, repeated at once after each timeout (`fs/policy/directory_sharing.cpp:90`) |
| Create or `mkdir` in the parent | **4.6 s** | The parent's index lock in EX, which each path walk needs (the same file, 126 and 90) |
| `chmod` | **4.6 s** | The index lock, then the inode lock (`fs/operations/attribute_operations.cpp:237`) |

The request calls back all healthy holders (`dlm/lock_resource.cpp`, `notify_holders`), and their next requests queue behind it (`grant_requests`).
[Terms](directory-terms.md) do not help: none opens while a node is unreachable, and these directories are not busy.

## Options

| Option | Verdict [R] |
|---|---|
| Withdrawals for the index lock too | The smallest change, and it needs no gate. But the listing shows that they miss 1 s, each attempt revokes all readers, and every lock type needs its own call |
| `kYielding` while any node is unreachable | Can starve, also on locks that the suspect does not hold |
| **The master defers a request that a suspect blocks** | Chosen. Only the master knows the holders |

## Design

A *suspect* here is a node that awaits recovery, or a member with `Member::is_unreachable`. One that only lags does not count.
A *deferred* request keeps its position, delays no healthy node, and calls back only suspects. The master derives that state anew in each `process_queue`.

*Invariant:* only the order of grants changes. Once the running nodes have answered their callbacks, each queued request of a healthy node conflicts with a suspect's lock.

| Rule | Without it, in the model |
|---|---|
| 1. A request that conflicts with a suspect's lock is deferred | A convoy, as today |
| 2. A suspect does not overtake a deferred request | Starvation |
| 3. A suspect's request that waits for that reason is deferred too | A convoy behind that request |
| 4. A deferred conversion does not hide later requests from its node, as the `break` in `find_conflict` would | The holder is not called back, so a bystander waits |
| 5. A request is fair once it is older than a number of views | Starvation while suspicion alternates |

[The model](deferred-requests.pml) has no error in 934,121 states, and one for each omitted rule [M]. It checks mutual exclusion, the invariant, and under weak fairness that each request of a running
node is granted, which excludes a deadlock on one lock. Rules 3 to 5 were not in the first design. The limit is 2 views there; about 64 would outlast ten failures [R].
It has three nodes, all six modes, two possible suspects and one failure. It omits messages in transit, owners, readers that join queued readers, rebuilds, the client's rules below, and a second lock.

Several locks add no deadlock [R]: a deferred request waits for a subset of what it would await in the fair queue, and then is fair. Suspects wait as they do today.

### The client

The master's rule alone leaves two convoys [S]:

| Convoy | Rule [R] |
|---|---|
| On the caller's node, a fair waiter excludes later guards (`dlm/cached_lock.cpp:20`, 206). The node also has only one fair request, that of its first waiter (353) | The master sends `LockDeferral{name, mode}`. The client moves the waiters that need that mode to a fourth queueing, `kDeferred`, which excludes no guard. Its request takes over the position of the fair one. When the deferral ends, the master treats it as fair |
| The caller holds other locks, such as an index lock in EX while it awaits an inode | An acquisition with `LockQueueing::kFair` that opts in fails with `kErrorLockDeferred`. The operation drops its guards, awaits that lock alone, and starts again, like `DirectoryTerms::run_change`. Only acquisitions before the first change opt in, and no hook does |

| Race | Rule [R] |
|---|---|
| The request was queued before the suspicion | `LockMaster::apply_view` processes queues only after departures. It must also do so when the suspects change, from a list of the resources with requests |
| A deferral crosses a grant, a cancellation or a replaced request | The client ignores it unless its outstanding mode matches |
| The shard moves | `reset_master_state` makes the waiters fair, and the new master decides again. Proxy holders count as holders |
| The holder is a range lock of the suspect | The same rule applies to `kRange`. The member's `is_write_blocked_` must not exclude local readers meanwhile; this needs a directed test |
| The awaited lock is lost again before the retry uses it | After three retries the operation keeps its guards |
| A live upgrade | The request's age is not saved, and starts again |
| A rollback | Clients make their waiters fair before they vote |

Three waits remain: the 0.8 s before the suspicion, local calls behind the caller's lock on the directory in the kernel, and name locks under the wildcard of a lost master.

**Gate:** the master's rules change no message, and a client of 1.3.1 handles the resulting callbacks, so they need none [R]. `LockDeferral` and `kDeferred` need `kLockDeferralFeature{kProtocol14}`.

## Build order

| Step | Files and functions | Test | Gain [R] |
|---|---|---|---|
| 1. Rules 1 to 5 | `LockResource::grant_requests`, `find_conflict`, `notify_holders`, `LockMaster::apply_view`, `LockRouter` | One directed test per rule; suspicion and the invariant in `lock_random_test` | Every row above, unless the caller holds another lock |
| 2. The deferral message | `dlm/lock_codec`, `CachedLock::serve_waiters`, `can_issue_guard`, `get_required_mode`, the saved `requested_modes_` | A reader on the caller's node proceeds; handover and rollback | Bystanders on that node |
| 3. Release and retry | A wrapper beside `run_change` in `fs/cluster_filesystem.cpp`; `lock_directory`, `lock_new_name`, `NameLockSet::try_lock` | The table above as a scenario, and with the suspect holding only the second lock | Operations with several locks |
| 4. Deletions | | The same scenario | |

Step 4 deletes `lock_withdrawal.cpp` with its three callers, once protocol 1.3 is retired: a master of 1.3.1 does not defer. So do the tests of `has_unreachable_node()` in
`bucket_splitter.cpp`, `directory_sharing.cpp`, `directory_times.cpp`, `name_exclusion.cpp` and `pending_names.cpp`. Each of those needs step 3 first, because that background work holds
several locks. The tests in `directory_terms.cpp`, `snapshot_service.cpp` and `slot_adopter.cpp` have other reasons too, and stay.
