# Pools in the slot table instead of held allocation groups

## Problem

The starting design has each node allocate from groups that it holds in EX, and queue frees in other
nodes' groups for up to 10 s. In the main job, 64 nodes append to 16 shared logs. Each append replaces
the last block, which another node allocated, so every node accumulates frees in every other node's
group. That is 64 x 63 / 10 s = 400 group lock moves per second, about 6 per node, and each stops that
node's allocator for a commit, a home write and two reads: an estimated 3-5 ms, or 2-3% of its time.

## Options

1. Keep the design and accept the stalls. They would land in the p99.
2. Send frees to the holder of the group. That needs one atomic change across two logs.
3. Make the queue of pending frees the allocator. The slot table lists free extents and records; the
   groups only fill and drain it in batches, in the background.

Option 3 was built; the others were not measured. A foreign block is reused by the next append instead
of being returned, and a commit that allocates touches no bitmap.

## Consequences

- Space hides in pools, so `ENOSPC` needs a recall. A cluster-wide lock that pool owners hold in PR
  gives that without a new message type.
- Group headers no longer show usage. Each slot header counts what its members gave to files, and
  `statfs` sums the headers: one read of 32 KiB for 64 nodes, against 4,096 group headers.
- The starting design adopts a dead node's table in place. Its lock would then be held for as long as
  one orphan stays open, and a new member could not use the slot. The adopter moves the entries into
  its own table instead, 256 per transaction.
