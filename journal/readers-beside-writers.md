# Readers beside the writer of a directory

All times are from a machine whose 32 cores were saturated by other work.

## A scan beside creates

The index lock of a directory with one writer moved for every call of a reader, with a commit and a home write each time.

| Option | Verdict |
|---|---|
| Share the directory | Not built. A scan takes every bucket in PR, so each create would wait for two round trips, and for the times lock |
| Send the changed name to the readers | Not built. Each create would wait for all of them |
| A minimum hold time, as in GFS2 | Chosen: 20 ms for the writer and 8 ms for a reader, after three transfers in a row that each was asked back at once |

Beside `ls -f`, `du` or a repeated `stat` of 50,000 names, creates were up to 34 times slower than alone, and are now 2.5 times slower.
A call of such a reader waits for up to 20 ms more; an occasional reader does not. `lock_hold_test.cpp` fails without the hold.

Holds in shared directories delayed `mkdir` and splits, and were removed.

## Renames of directories beside a listing

A listing with attributes gives the name of each subdirectory a timeout. When another node renames one, the reader
[blocks the parent](late-callers.md). A local call that holds the kernel's lock on that parent then waits in its permission
check, and the expiry waits for that call, for 1 s.

The daemon cannot prove that a GETATTR comes from the holder of that lock, so it avoids the situation:

- No subdirectory's name gets a timeout for 500 ms after another node has locked the whole parent.
- Neither does one whose parent was listed in the last second, unless a name in it has been looked up.
- Only a rename or removal of a directory can wait for a name lock. While none is pending, the block starts after 100 ms instead of 5 ms.

With 8 processes on 4 nodes, the rate beside a listing rose from 23 to 32 renames/s to 63 to 101 in 11 of 12 runs, against 76 to 94 without one.
The other run stalled for 1 s, for a reason that we did not trace. Without the rule for listings, 4 of 14 runs stalled, probably because the next
local rename took the kernel's lock before the expiry did. Files were renamed at 120 to 450/s.

Two attempts to speed up the renames themselves gained nothing and were not kept: a hold time for the cluster's rename lock (79 to 97/s against
70 to 101), and requesting both indexes and the inode at once (64 to 102/s against 83 to 93).

## Requests of the background load

Per call on 16 nodes: 0.97 LOOKUPs of the last name, 0.52 each of OPEN, FLUSH and RELEASE, about 0.3 READs, and 0.4 LOOKUPs of
directories, some of which belong to scratch files. Nothing here was changed:

| Option | Finding |
|---|---|
| Cache every name of a stable directory, instead of from 128 lookups/s | Tried on 8 nodes: 1.01 LOOKUPs per call instead of 1.12, which is 3% of the requests. Not kept, since every quiet directory would risk the stall above |
| Timeouts of 2 s, the most that the lease allows | Not built. At most 0.2 requests per call, and twice that stall |
| The kernel's cache of link targets | Not built. 0.01 requests per call, and release 1.1.1 refuses to take over a mount with that INIT flag |
| The kernel's cache of listings | Not built. 0.02 requests per call, and it has no timeout that could end with the lease |
| READDIRPLUS | Not built. The job does not examine what it lists |
| No FLUSH for read-only descriptors | Wrong: they can hold POSIX read locks |

## Lasting changes of many nodes

Still a miss: 8 simulated nodes make 1,800 creates/s in one directory. A round of the times lock takes 2 ms, in four round trips, a commit
and a home write, and serves 3.5 creates.

| Option, on paper | Why it was not built |
|---|---|
| Push the time to the readers | Each must still invalidate its kernel's attributes and answer, and the change must store the time. That saves one round trip of four |
| Keep the exact time in the lock value, and an upper bound on the disk | A crash would move the time of a directory that has not changed |
| Let permission checks bypass the lock | Without PR, writers cannot share one update, and take EX in turn at 600/s |
