# Seed 1216: what an observation makes durable

Seed 1216 failed the history check on `86dc624` and on release 1.1.1: a create and an unfinished rename of the
same file were lost with their node, after another node had found the name vacant. From reading, the model was
suspected. That is the convenient explanation, so the seed was traced first, with prints in the log and in
the buckets of 1.1.1. The prints do not change the schedule.

| Time, s | Node | Event |
|---|---|---|
| 19.689 | 1 | Unlinks `a`. Transaction 121 is sealed, becomes durable, and the bucket is written home |
| 19.693 | 1 | Creates `a` again, in the running transaction |
| 19.7026 | 1 | Loses the disk |
| 19.7030 | 1 | Renames `a` to `b`. The bucket of `a` has no net change. Transaction 122 has the create and the rename, and never becomes durable |
| 19.712 | 1 | Releases the bucket of `a` without a write |
| 19.714 | 0 | Creates `a` |
| 34.6 | 0 | Replays the log up to 121. `b` has its old file |

The filesystem is right. The rename never returned, no other node saw the create, and what is lost is a suffix
of node 1's changes after which `a` is vacant, as node 0 saw it.

The model compared the observed entry only with its value before the *first* undoable change, the unlink. They
differed, so it took all three changes for durable.

| Option | Result |
|---|---|
| Commit up to the first point at which the entry had the observed value, and drop its later changes | Passes the seed, but extends a leniency of the old model: a loss could start between two changes that cancel, and keep a later change without an earlier one |
| A loss may start only at points at which every observed entry had its observed value | Chosen. It is exact, and rejects that history too |

`HistoryCheckerTest.AcceptsLossOfChangesThatCancelAfterAnObservedOne` is the seed's history, and
`.RejectsLossThatStartsBetweenObservedChangesThatCancel` the new strictness. Seed 1216 passes with the
filesystem unchanged.
