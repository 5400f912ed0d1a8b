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

Not fixed. When the revalidation of the old dentry fails, the kernel calls `d_invalidate`, which detaches the mounts.

| Option | Why it was not built |
|---|---|
| Delay the `ENOENT` until the move | The kernel then invalidates the moved dentry |
| Answer with the old entry until the move | A walk that starts after another node has seen the rename would enter the wrong directory |
| That, and block the old parent from the revocation on | Correct, but a caller that holds the parent's lock waits in its GETATTR while the move needs that lock. Each `rmdir` would also stall all walks through the parent |

## Results

`getcwd` and absolute paths were right in all 40 checks after a remote rename.

By count from the code, a directory rename costs each other node that knows the directory two more
grants and one more revocation of the name lock, and one path lookup. A `rmdir` costs it one grant and one read
of the inode, which the caller does not wait for. Nothing changes if no other node knows the directory, or for files.
