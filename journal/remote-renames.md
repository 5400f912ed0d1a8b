# Working directories and mounts after a remote rename

## Problem

`getcwd`, `/proc/PID/fd` and mounts follow dentries, and send no request. In release 1.1.1, `getcwd`
failed or returned the old path after another node had renamed an ancestor, so a job that built an
absolute path wrote into the next directory of that name. Even a failed `rmdir` detached mounts,
because revoking the name removed its dentry.

## Options

| Option | Verdict |
|---|---|
| `FUSE_EXPIRE_ONLY` | Chosen. It fixes the failed `rmdir`, but the dentry keeps its old name. Kernels without it wait for the timeout |
| A notification that moves a dentry | None exists. `d_splice_alias` moves it when a lookup finds the directory under another name |
| Send the new path in a message | Not built. It needs protocol 1.2, and a list of the nodes that know the directory |
| Use the name lock as the signal, and look the new path up from a thread | Chosen. No new message |

A node that loses the name lock of a directory that its kernel knows requests it again at once. The grant
follows the rename. The node reads the parent from the inode, searches it for the entry unless the name
is unchanged, and looks the path up through its own mount. It keeps the lock meanwhile. The renaming node
takes the lock a second time, so `rename` returns after the move.

If the lock was lost to the cache limit, the same path gets it back, and the reference then keeps it.

Two nodes that rename in one parent each hold the kernel lock that the other's lookup needs. So a node
that is itself renaming or removing a directory does not make the other wait, and no node does for over 1 s.
The move then completes in the background.

## A lookup of the old name

When the revalidation of the old dentry fails, the kernel calls `d_invalidate`, which detaches the mounts: in 79 of 80 renames
beside a program that visited them. A *local* rename had the same fault, since a revalidation takes no lock.

| Option | Verdict |
|---|---|
| Delay the `ENOENT` until the move | Not built. The kernel then invalidates the moved dentry |
| Answer with the old entry until the move | Not enough. A walk that starts after another node has seen the rename would enter the wrong directory |
| That, and hold the GETATTRs of the parent from the revocation on | Chosen, as `NamePins`. Only calls from before the pin get the old entry |

A late lookup of the old name moves the dentry back, so the move is repeated until there is none. In an exchange,
one directory first moves to a temporary name that exists only in that kernel. A local rename or removal that has lost to a
remote one gets `ESTALE` once, because `fuse_rename_common` unhashes the dentry after `ENOENT`.

A held GETATTR can come from the holder of the parent's lock, which the move needs. Directories claimed per second in
`directory_rename_stall.py`, three runs alternating with the old binary, on 8 cores that other work shared in the second series:

| Finding the holder | Claims/s | Slowest | Old binary |
|---|---|---|---|
| Release all held threads when the move stalls | Not measured: released lookups got `ESTALE` | | |
| The same, except those whose `/proc/TID/stack` shows a path walk | 37; 22; 36 | 1.12 s | 100; 105; 90 |
| Read the stack at once, and release only a change of the directory (kept) | 83; 89; 84 | 0.21 s | 82; 101; 101 |

The second probably missed a rename that held one parent and waited in the other. The stack is a hint: a thread in an unknown
function is released after 2 ms, and gets the old entry only while the rename has not returned. The same hint ends the
stall of 1 s in a [blocked directory](late-callers.md).

A node also checks a name whenever it takes the name lock anew: after a first lookup, and after a rejoin.

## A directory that keeps being replaced

`rename` and `rmdir` read the entry before they can take its name lock, so they started again without a bound. Keeping the parent's
index, or locking the parent's own name, would break the lock order. Each such call now holds a further lock of the parent
in PR, which stays cached, and takes it in EX after two changes. That costs one round trip for the first removal in each parent.

## What remains

`__d_unalias` needs the lock of the new parent and only tries that of the old one, so no daemon can move a dentry past a
local call that holds either. A revalidation that is queued only after the pin has ended looks like a new lookup. A live
upgrade passes on no pin: the successor checks every directory against the name in the table. The table has the new name even if `__d_unalias` has failed, so 1 of 600 renames kept its
old path in 6 of 18 runs of `rename_during_upgrade.py`. The predecessor now drops such names: 0 of 30 runs. The renaming node waits only for requests that reach the master before its second one; each leaves
in the batch of the release.

## Results

`getcwd` and absolute paths were right in all 40 checks after a remote rename.

By count from the code, a directory rename costs each other node that knows the directory two more
grants and one more revocation of the name lock, and one path lookup. A `rmdir` costs it one grant and one read
of the inode, which the caller does not wait for. Nothing changes if no other node knows the directory, or for files.
