# Online growth: how members learn of new groups

## Problem

Every decoder checks addresses against the group count in the node's copy of the superblock. A node
that misses a growth would report good metadata as damaged, and could not replay a log. On a SAN each
host also learns the size of the device separately.

## Options

Only the last one was built.

| Option | Why not |
|---|---|
| Validate against the largest possible volume | A wrong pointer would reach the block pool and fail a log write. Says nothing about a host's device size |
| Reread the superblock when a decoder fails | A retry at every decode site, and the same blindness to the device size |
| Every node holds a lock named by its group count; the grower takes the old one in EX | Sound, but a permanent guard must survive handovers from and to a release that lacks it |
| Group count in the view | Changes the view codec, and a node can receive a lock grant before the view |
| **Unopened groups, and a query to every member** | Two rounds of 2 messages per member, and one more read per join and per replay |

An unopened header is a valid full group for every release, so the allocator needed no change.

## No feature flag

The superblock of a grown volume passes the validation of 0.1.0, so only running nodes need the gate of
protocol 1.1. Checked with the released binary: a volume made by 0.1.0 was finalized, grown from 64 MiB
to 1 GiB, filled past its old size and rolled back. 0.1.0 then mounted it, read the data and found it
clean. Older releases of fsck report the counters of unopened groups as wrong, until a growth finishes.

One case remains: an old node that is stopped between its read of the superblock and its admission, for
a whole finalize, growth and rollback. It would report the new addresses as damage until it remounts.

## A test that proved nothing

The first fault test interrupted the growth after 0 to 7.6 simulated milliseconds. Recording what the
repeated growth had left to do showed that no case had reached the opening of the groups. It now stops
after a given number of the 78 writes, and the repetition opens 38, 22, 13, 6, 1 or 0 groups.
