# Trim

## Problem

A thin-provisioned array kept every block that rollfs had ever written. A discard is as dangerous as a write: it must not meet an allocation,
and a [late one](late-writes.md) must not meet a later owner.

| Option | Assessment |
|---|---|
| Discard at each free | A command for each scratch file that reaches the disk |
| Claim the free blocks into the pool, discard them and return them | Needs no new rule, but rewrites every bitmap twice, and other nodes recall the pools meanwhile |
| Hold the group lock | Excludes allocation, but the replay after a failure does not know the range |
| **The group lock, and an entry in the slot table** | Chosen. The entry is that of a write in place, and costs one commit per batch |

A batch has at most 32 ranges, 1 GiB and a quarter of its group, because other nodes wait for it and a failure withholds it.

- The batch runs outside the task of its command. A killed client would otherwise release the lock while the discard is still in flight.
- A failed discard is withheld like a repeated one. A failed write needs no such rule, since it ends the membership.
- Trim stops at the first such discard. On NVMe each command of over 1 s counts as repeated, so a slow array would have had all its free space withheld.
