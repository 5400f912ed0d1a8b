# Lost stores to mapped holes

## The problem

A job sizes its output, fills it through a shared mapping and exits with 0. If its node is fenced meanwhile and then killed, nothing is left that could
[mark the file](bugs/kill_during_exit_hides_lost_stores.md), and other nodes read zeros. The same happened for 44 of 300 jobs on one evicted node, since only 256 exits can wait.
All earlier fixes acted after the loss, from the failed node. Only a record from before the store survives that node.

## Options

The kernel reports no store, so the disk is the same after a lost store as after a load.

| Option | Result |
|---|---|
| Fail all reads of a file with an abandoned write intent | [Tried before](bugs/kill_during_exit_hides_lost_stores.md): it denies synchronized data, and LMDB lost 60 rows |
| Store the first mapped hole in `first_deferred_offset` | Reuses everything of `durability=close`, but denies the synchronized data behind that hole. Not built |
| Store the mapped ranges | Exact, but needs a commit for each new range, and space that the record lacks. Not built |
| One flag, and the extent tree as the list of ranges | Chosen. Whatever has no written extent gives `EIO`. A write-back that did commit removes its blocks from that list by itself |

The flag is committed with the intent if the first page is a hole, and otherwise by at most one more commit for each pin. A mapping of written blocks marks nothing.
The check is in the one function that makes zeros for a hole, so it also covers forwarded reads and the partial write of a block, which would otherwise hide the loss of the rest.

`read_lost_offset` yields the first lost hole, so short reads, `fsync` and `sync FILE` work as for deferred writes. A file without a remaining hole yields none,
and its next change clears the flag. Otherwise the holes of the next job would fail.

An `fsync` that reports the loss on the failed node leaves the flag, since it can be that of another job. A withdrawal after a rejoin with clean pages clears it,
unless the record also shows an unreported loss: a second mount that fails has no tag of its own there.

The databases of SQLite and LMDB are sparse, and both libraries ignore what a dead writer has left, so the mark would only stop their other users. They are recognized by their
header, and a new lock file of LMDB by its name and its byte-range lock. An exemption of every small, locked file would have left the output of a job that calls `lockf` unprotected.

## What remains

- **Overwrites.** A store to a written block, even of zeros, has only the earlier protection. So the four scenarios stay expected failures with `--overwrite`.
  That includes a second store to a page whose first one was written back.
- **False errors.** A sparse file that a dead node had only loaded, or had synchronized beyond 4 MiB, gives `EIO` for its holes until `sync FILE`.
- **Snapshots ignore the flag.** A snapshot copies the record of a live mapping with it, and an older snapshot shares a record that gets it later. Honoring it needs a versioned mark, which the adopter of the slot could set.
- **A rollback.** Release 1.3.1 ignores the flag and drops it at its next change of the record. The `rename` of the file still fails.
- The scans of `/proc` for lost stores are still needed for overwrites, so none was removed.
- `tests/fs/lost_holes_test.cpp` has directed simulations. The random history of the simulator maps no file.
