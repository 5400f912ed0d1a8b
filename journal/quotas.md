# Quotas

**Problem.** One unprivileged `dd` filled a volume in 8 s, and every other writer got `ENOSPC`. A limit must be exact across 64 nodes and their crashes, and cost a scratch file nothing.

## Counters

Only the last option was built. The others were rejected on paper.

| Option | Against it |
|---|---|
| One counter per ID under a lock | A lock transfer per create |
| Local changes, synchronized by time, as in GFS2 | Overruns the limit |
| Count only limited IDs | Each new user limit needs a scan that rewrites all inodes |
| Deltas in the slot header, which `statfs` already publishes | 26 IDs fit, and cached data pins them |
| A system file as the table | Each merge allocates a block, also in a downconversion on a full volume |
| A system inode per ID | Needs an index anyway |
| **Deltas and grants in the slot table, and a trie of records** | All merges share one lock |

The trie's root is in record 0, so up to 10 accounts need no allocation, and `mkfs` and the conversion did not change. An inode computes its own charge from its fields when it is serialized.
No operation can therefore forget one, and the conversion of an inode is its first charge.

## Changes to the design

- **Unlimited accounts are not merged periodically.** Nothing reads them but `quota get`, which asks for a merge. A volume without limits has no background work.
- **A merge counts reservations as used**, and leaves a negative delta. The design kept them as grants. Then a grant that survives a recall could belong to a live node or a dead one,
  and a caller could not know whether to wait. Now it is always a dead node's.
- **A refusal is not cached.** One second of that would refuse a write after another node's truncation. The node that keeps the lock in EX repeats only one read.
- **`check` rewrites no inode.** The design's alternating flag would take 2 hours for 40 million files. A lock-free scan takes about a minute, but cannot compare an account that changes meanwhile.
- **During an assignment, its two projects count as one.** Otherwise a rename within the tree gives a false `EXDEV` when only one of its directories is marked.

## Measured

A scratch file on 4 nodes took 4.12 disk commands before quotas, 4.17 with their counters, and 4.20 with 201 limits (one run each).

At first, `get`, `set` and `check` shared one collection, in which each node merged every account that it had used and wrote a checkpoint. Under load, 150 `set` commands took 35 s, and a scratch file
10.7 disk commands meanwhile. With a second lock for `check`, 201 take 13 s. The prefetch of grants is from a calculation: 64 nodes and 200 directories would need 12,800 merges under one lock.

## Found by reading

- An adopter moved slot entries in batches of 256. It could return a grant before it had the delta, so the same blocks would be granted again. A share now moves in one step.
- The write-back of cached data in several runs counted the first runs twice until the last.
