# Every new name in a shared directory is pending

## Problem

A [pending name](name-locks.md) needed a prediction: an `O_RDWR` create, on a node whose last such file was unlinked before any use. The first
write moved the name to its bucket. So a file that was written before its unlink, or renamed, took its bucket in EX two or three times, and
each of those revoked the readers and waited for a commit and a home write.

## Options

| Option | Verdict |
|---|---|
| More predictors, for write-first files and temporary names | Rejected. Each mix of programs defeats one |
| Insert directly, with the bucket in EX from the lookup on | A prototype lost 19-25% for short-lived names and was equal for lasting ones, with 9 messages per create instead of 16 |
| Every name is pending, and enters its bucket in the background | Chosen |

## Design

The [manual](../docs/design/architecture.md#pending-names) has the rules. These differ from the prototype:

- **The name of an open file waits for 40 s, not 1 s.** Under an overload, unlinks queue for longer than 1 s. Their insertion would make each of them
  take a bucket in EX, and prolong the overload.
- **The removal of a pending name holds its name lock and the directory's lock through the commit.** Otherwise a local lookup would see a rename that a crash
  can undo. It takes both only if they are cached, in the step of the change, so the lock order does not matter. If that fails, it inserts the name and starts again.
- **A renamed directory is never pending,** since each node that knows it looks the new name up at once.
- **A rename is not pending on a nearly full volume,** because an insertion may use the reserve.
- **New regular files are pending under protocol 1.3 too.** Release 1.3.1 cannot tell them from scratch files, so the predictor could go entirely.
- **A node keeps a bucket that it also changed last.** Otherwise it releases the bucket at once.

Deleted: the prediction of pending names, the insertion at the first use, and the lookups that took a bucket in EX before a create.

## Gain

64 mounts on 32 idle cores, with a disk latency of 0.5 ms and a network round trip of 0.2 ms, built with `-O2` and no profile. Both builds have
[directory terms](../docs/design/directory-terms.md). The first makes only predicted scratch files pending; it lacks the old lookups in EX, so it is not release 1.3.1.
These are three alternating runs of `bench farm --scale 0.02` at 5,000 files/s for 8 s, and of `bench shared-names` for 1.5 s.

| | Only scratch files | Every name |
|---|---|---|
| `write-first`: p99, ms | 26.1; 18.7; 18.2 | 14.8; 14.0; 15.0 |
| The same: lock messages per file | 13.6; 13.1; 13.0 | 7.4; 7.6; 7.9 |
| `mixed`: p99, ms | 21.2; 17.7; 17.2 | 16.1; 15.5; 16.0 |
| The same: lock messages per file | 13.8; 13.6; 13.8 | 10.9; 11.2; 11.2 |
| Lasting creates per second | 7,910; 8,016; 7,822 | 12,260; 11,697; 12,123 |
| Renames of other nodes' files per second | 4,878; 5,555; 5,476 | 5,350; 6,002; 5,672 |
| Unlinks of other nodes' files per second | 7,263; 8,663; 8,605 | 7,497; 8,017; 7,747 |

The row of the creates is too favorable: a run of 1.5 s leaves the insertion of its last names to the next phase. The p99 of those creates is 78 to 103 ms,
probably because of the splits. No capacity search was run.

## What assumed that pending names are new regular files

| Code | Now |
|---|---|
| The record of pending names | Other file types have an encoding that release 1.3.1 rejects. A rollback first waits for the adoption of all names |
| The search for a directory's name, the paths of quotas and damaged files | They look in the own table, or insert the names of all nodes first |
| The online repair | It held the directory's lock in PR, which left the repairing node's own names pending. A renamed file would have got a second name without a link |
| A freeze | It inserts all names, since a listing would change the frozen disk |
| The end of sharing | A change of a pending name counts as activity |

## Wrong guesses

- The first version restarted a rename whenever its target appeared between two reads. `NameReplacementTest` counted 694 restarts in 400 calls; it now only locks its bucket again.
- A guard of the directory's lock in CW counted as proof that no other node has a pending name. No earlier operation held one while it checked a second name.

## Planted bug

`GeneralPendingNameTest.NoLocalCallSeesARenameBeforeItsCommit` fails if a rename releases the guards of its pending source before the commit.

## Left to do

- A split still takes the index lock in EX, and stops the directory. Forwarding records would let it run under the bucket lock during a term.
- A listing makes all writers insert their names, and costs messages in proportion to their count.
- A second lookup by another node, after the file has changed, inserts the name.
- Hard links to one file still move its inode lock through PR and EX. `stat` of a name that is being replaced and `du` in a huge directory are unchanged.
