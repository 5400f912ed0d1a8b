# Membership at 1,000 nodes

Release 1.3.1 on 32 machines had its masters on a few of them, and evicted 37 of 992 healthy nodes. [Congestion](congestion.md) has the evictions.
The figures here are counts from tests and the simulator. No change was measured on separate machines.

## Failure domains

The masters were the 64 lowest slots: 8 machines, if each mounts 8 nodes in turn. Each is now taken from the domain, and then the host, that has the fewest,
which gives 2 on each of 32 hosts. Backups come from other domains than their owner's.

| Option | Verdict |
|---|---|
| Rendezvous hashing of the masters | Even only on average, and a join replaces a master although nothing is gained |
| Spread only when a master must be replaced | The first 64 nodes to mount would stay the masters |
| **A greedy choice in each view, in which a tie keeps the master** | Chosen. A join or a leave moves at most one master in the test, and none with one node per domain. It replaces none while a node is unreachable, because those shards could wait for the replay |
| Three backups in three different domains | Not built. It matters only if two domains fail, and the ranking would no longer be incremental |

Protocol 1.3 has no field for the domain, so the host of the address stands for it, and each member declares its domain after a finalize.

## Departed names

Join 10,669 found the view record full. The view now dates each departure, and a new name reduces the absent registrations to 128 KiB. A test admits 100,000 names of 255 bytes.

| Option | Verdict |
|---|---|
| Forget names with a configured prefix | Default options would still fail |
| Forget after a time | The view has no wall clock, and the size would depend on the rate of joins |
| An epoch in each registration | Adds 8 bytes to every entry at the first departure, which a full record may lack. A separate entry takes less than the departed member frees |
| Keep the nodes that block a finalize | They would stay forever, and crowd out the others |

A machine in repair loses its registration after about 1,500 other names have left. A finalize can then pass it, and it needs the new release to return.

## Slot headers

300 leaves of 1,000 nodes read 310,000 slot headers, for two reasons.

- Each unmount checked all slots, in case it had kept an orphan of an earlier one open. Only the last has to. Each member holds one lock in PR until its unmount, and then tries EX, which notifies no holder.
  A threshold on the number of members would miss the last of 1,000 simultaneous unmounts. Trying the other members' slot locks lets two nodes rely on each other.
- Each view made the members check all vacant slots, and the assignment `slot % members` moved nearly all of them. With rendezvous hashing, a member checks only the slots that are new to it.

60 leaves of 100 simulated nodes now check fewer than 3 slots each. Under protocol 1.3, the old assignment stays.

## Times of scratch files

The coordinator sent each batch to every member: an estimated 34 MB/s with 1,000 nodes and 200 directories. Above 128 members, it now sends it to two relays in each group of √n,
which is 64 messages instead of 999, and 31 for each relay. Every member receives the batch twice. A deeper tree would send less, but needs a repair after each failure of an inner node.
If both relays of a group fail, its members see that time only once the writer has stored it, as after a failure of the coordinator.

## Left to do

- Every member applies each view in time linear in the members, and the coordinator sends it to each. `statfs` reads all slot headers.
- The coordinator still probes every member, and receives their probes and their times: linear in the nodes, about 15,000 packets/s at 1,000.
- Under steady churn, slots and spare space stay quarantined for an hour, and joins are refused once the spare space is short. The cluster simulation with few slots
  reaches that refusal in about 1 of 100 seeds. [Recovery without a barrier](barrier-free-recovery.md) would redirect less.
