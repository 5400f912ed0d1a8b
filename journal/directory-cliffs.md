# Four costs of directories that grew with unrelated work

## Problem

A stress test of release 1.3.1 compared each kind of traffic with a control that lacked only its trigger. Four gaps of 3.5 to 27 times had
causes that were independent of the [shared directories](general-pending-names.md).

## Method

Release 1.3.1's code against each change, both built with `-O1`, in single closed-loop runs of 3 s. The machine was heavily
loaded, so the rows either inject large latencies or count disk commands. D and N are the disk and network round trips.

| Change | Traffic | Before | After | Control |
|---|---|---:|---:|---:|
| Deferred commit without `O_EXCL` | 32 threads of one node create files as `fopen("w")` does; D = 5 ms | 93/s | 1,728/s | 1,697/s with `O_EXCL` |
| Ancestry locks | 8 nodes with 2 threads each move private directories between private parents; D = 5 ms, N = 2 ms | 122/s | 1,323/s | 2,653/s within one parent |
| Bucket history | 7 nodes look up absent names among 50,000, to which another adds 10 per second; D = 0.5 ms | 35,500 disk commands/s | 535/s | |
| The same | Lookups; their p99 | 33,900/s; 2.9 ms | 153,400/s; 0.23 ms | |
| Name hint, with the bucket history | Rename of a directory that 8 nodes know, among 100,000 entries; D = 0.5 ms | 4,249 disk commands; 57 ms | 52; 23 ms | |

The last row was not measured without the bucket history. The kernel lets one thread of a mount move a directory at a time, which explains the
remaining factor of 2 in the second.

## Creates without `O_EXCL`

Such a CREATE can find an existing file, so its reply read the size again. For a new file, that read waited for the
[deferred commit](name-path.md) while the kernel locked the directory. The reply now says whether the call has created the file.

## Moves of directories

Every move between parents held one lock in EX through its commit, so that no two could form a cycle.

| Option | Verdict |
|---|---|
| The `directory_name` locks of the new parent's ancestors in PR | Rejected on paper. A follower holds that lock while it waits for its kernel, whose rename mutex the waiting move holds |
| A lock per directory for its parent pointer | Chosen. The locks of common ancestors stay cached in PR, so a repeated move sends no message for them |
| A protocol feature that retires the global lock | Not needed. A move holds it in PR, so release 1.3.1 and the online repair still exclude all moves with EX |

A move reads the ancestors, locks them in ascending order, and reads them again. If they have changed twice, it takes the global lock in EX.

## Readers of a changing directory

One new name made each reader discard all buckets, since the index lock covers them. Its value now lists the last 32 changed buckets.

| Option | Verdict |
|---|---|
| Identify the reader's state by the version of the index | Rejected. The insertion of a pending name changes a bucket and not the index |
| A random series and a count of changes, in the value | Chosen. Any writer that cannot list its changes starts a new series, and a lost value is unset |
| Leave the outdated buckets in the cache | Rejected. Their records can join another directory meanwhile, so they are set aside, and are evicted first |

Each change still costs every reader the index and its extent nodes. A directory with fewer than 8 buckets has no history.

## Followers of a renamed directory

Each node that knew the directory [scanned its parent](remote-renames.md) for the new name. The renaming node now leaves the hash of that name in
the value of the `directory_name` lock. The follower verifies it in one bucket and scans only if that fails, so no protocol feature gates it.

## Planted bugs

| Bug | Caught by |
|---|---|
| The reply to a create reads the size of its new file | `OperationsTest.CreateWithoutExclDoesNotReadTheSizeOfItsNewFile` |
| A move locks no ancestor | `DirectoryMoveTest.RandomMovesFormNoCycle`, `NamespaceRaceTest.OnlyOneOfTwoCrossedDirectoryRenamesSucceeds` |
| A writer lists no changed bucket | The three tests `LargeDirectoryTest.Reader*` |
| A rename leaves no hint | `LargeDirectoryTest.FollowerFindsARenamedDirectoryWithoutAScan` |
