# Lock protocol: crossing messages, values and shard rebuild

The target was three messages for an uncontended bucket lock, with no acknowledgement. Without
acknowledgements, messages cross, and most decisions below deal with that. The alternatives were
rejected by reasoning; only the chosen design was built and measured.

## A release that crosses a grant

A node with a pending conversion must still downconvert, or two PR holders that both request EX
deadlock. So its release can cross the grant.

| Option | Cost |
|---|---|
| Acknowledge releases | A fourth message per scratch file |
| Cancel the conversion and wait before releasing | A round trip, and the position in the queue |
| Sequence number per holder | Must survive the erasure of the holder on both sides |
| **The release names the mode that it lowers** | One byte |

The last works only if every grant strictly raises the mode. That is why a grant answers all the
requests that it covers, and why the master ignores a covered request. A grant that arrives while a
hook runs is applied after the hook, and no release is sent.

## Callbacks carry state

A callback replaces the holder's pair of conflicts (first fair request, first yielding request). The
same field is piggybacked on a grant, and withdraws a callback when the requester cancels or dies.
One-shot callbacks would have left a holder with a long-lived guard refusing new guards forever.

Announcing the join of all queued requests saves one callback when a reader and then a writer queue
behind an EX holder. It was rejected because a holder with a long-lived PR guard would then not drop
to PR for the reader. The first version of the ordering test wrongly expected that saving.

A node has one request per queueing kind. With a single request, a waiting reclaimer would block the
same node's open of the file.

## The value moves with the write lock

The master zeroes its copy when it grants PW or EX. The death of a writer, a leave that overtakes its
release, and a rebuild then need no invalidation code. After a rebuild only a PR holder's copy is
used. The cost: a CR holder reads zeros while a PW holder exists.

## Progress without a timer

The design suggested a minimum hold time. A grant instead gives priority to the waiters that it
covers, which guarantees progress without idle time. Without that priority the random test fails. A
timer may still raise throughput on a lock that moves constantly; that is not measured.

## Reports list their shards

One report per (master, epoch) keeps joins cheap. "All your shards of epoch e" would be shorter but
wrong: a node that skipped a view does not report a shard that has moved on since, and a master that
is still in the skipped view would count that as an empty report.

## Numbers

Three runs on a 32-core EPYC virtual machine with a load average near 100:

| | Runs |
|---|---|
| Rebuild after one death, 2 million resources, CPU of 63 nodes together | 581, 817, 736 ms |
| End of that recovery | 617, 1,029, 568 ms |
| Cached acquire, 100 locks | 59, 129, 58 ns |
| Cached acquire, 250,000 locks | 738, 877, 623 ns |

The end of the recovery sends no report and costs as much as the rebuild, so the cost is each master's
scan of its 31,000 resources for the departed node. A list of locks per node would remove the scan for
16 more bytes per holder. At about 10 ms per departure, next to a 3 s lease, it was left out.

Over 250,000 locks half of the time is in the lookup, which follows four dependent pointers: table,
group, slot, lock. Tables are allocated on demand, which keeps an idle node at 71 kB.

## What the tests found

- The random test reported a lock in use on a node that had left. A prefetch had been granted after
  `release_all` returned, and the test's hook for that unused lock acquired another one. Excluding
  late grants needs an acknowledged cancellation, and an unused lock has nothing to write back, so
  the contract of `release_all` now states this and the test's hook follows it.
- Eleven bugs were planted one at a time. Three survived at first, also in the quick random subset:
  counting a late report when a shard returns to an earlier master, letting a CR holder's report
  overwrite the value, and calling `handle_conflict` before the woken waiter had its guard. Each now
  has a directed test that fails with the bug.
- 3,000 seeds of each random test pass, and 1,000 under ASan and UBSan.
