# `link` of a name that another node kept replacing gave `ENOENT`

**Found by:** The model that fixed [link_of_existing_file_enoent](link_of_existing_file_enoent.md).

**Symptom:** 10 of 131 calls failed, although the name always existed.

**Cause:** LINK names the inode that the lookup found, which has lost its last link by then.

**Fix:** Such a LINK gets `ESTALE`. The retry looks every name up, which tells `LinkRetries` that of the
source. If the file is replaced again, the daemon links the one that now has the name, provided that it has
the same type, and the same permissions or the caller as its owner. The kernel learns the link count 0 of a
closed file 1 s later, since `vfs_link` refuses that without a request.

`ENOENT` remains possible, as in the same race on a local filesystem: if the kernel has fetched that count,
for any other replacement, with a flag of `linkat`, and for an untraced caller.

**Cost:** One kernel retry in the race. `IN_DELETE_SELF` for a closed file that another node has removed comes
1 s later.

**Test:** `regressions/link_of_replaced_name_enoent.py`.

On ext4, the same race of two local processes failed 131 of 52,617 calls. `do_linkat` locks nothing between its lookup of the source and `vfs_link`.

**Expected failure:** `known_issues/names/contended_link_gives_enoent.py`, in which other local callers make the kernel fetch the link count of 0. `vfs_link` then sends no request.
