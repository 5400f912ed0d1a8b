# Holes, temporary files, extended attributes and ACLs

## Problem

Applications expect these features, but none may add a request to the scratch cycle or to a hot
`stat` or `open`, and each must survive a crash of its node.

## ACLs belong to the volume

Requests per call, counted with `strace` on the daemon over 200 calls, Linux 7.3. The files are one
directory below the root. Root owns the directories and the hot file.

| Call | Before extended attributes | Default volume | `--acl`, as root | `--acl`, as another user |
|---|---|---|---|---|
| Scratch cycle | 9 | 9 | 9 | 11 |
| `O_TMPFILE` cycle | unsupported | 6 | 6 | 7 |
| `stat` | 2 | 2 | 2 | 3 |
| `open`, `close` | 4 | 4 | 4 | 6 |
| `open` with `O_TRUNC`, `close` | 5 | 6 | 6 | not measured |

Extended attributes cost one GETXATTR of `security.capability` per truncation. A direct write sends
none, so the daemon removes that attribute itself.

With `FUSE_POSIX_ACL`, the kernel drops a file's cached ACL on each LOOKUP, and we repeat the LOOKUP
on each `open`. There is also one GETXATTR per path, which we attribute to the root inode: the kernel
creates it before INIT, and so marks its ACL as uncacheable.

| Option | Verdict |
|---|---|
| Always on | Two more requests per scratch cycle for a render user |
| Mount option | A node without it reads the mask as the group's permission, and admits users whom an entry excludes |
| Feature bit in the superblock | Chosen. The reply to INIT waits until the node has joined |

## Other decisions

- **Preallocation only checks the free space.** Reserved or unwritten extents would cover the first
  write of each block and no later one, because data is copy-on-write. `EOPNOTSUPP` would make glibc
  emulate the call by writing to every block, which promises no more and races with other nodes.
- **A hole is an intent in the inode.** Freeing leaf by leaf without one would show half a hole after
  a crash. The range shares 16 bytes with the directory fields, so an inode still holds 18 extents.
  A reader that finds an intent takes the lock in EX and finishes it, so the read path needs no mask.
- **Seeking or punching in an unlinked file writes its cached data first.** The extent tree then is
  the only map of the file. Scratch jobs do neither.
- **One block for all attributes,** as in ext4. Storing small ones in the inode would save that block
  for inherited ACLs, but would take room from the extents of every 512-byte inode.
- **Only the incarnation that created a temporary file can link it.** After an eviction another node
  may own its orphan entry.

## Outside test suites

On a loaded machine, with local clusters. None found a defect.

| Suite | Run | Result |
|---|---|---|
| pjdfstest | 238 files, as root, on a default and on an `--acl` volume | 8,798 of 8,798 each |
| fsx, without shared mappings | 40,000 operations on 256 KiB, 30,000 on 20 MB | No mismatch |
| fsstress | 3 nodes in one tree, 30,000 operations | Clean fsck |
| fsstress | 4 nodes, a full 160 MiB volume with a default ACL, one node killed, about 23,000 operations on the others | All space returned, clean fsck |
| fio | `posix` and `native` preallocation, verification | No error |
| `rsync -aHAXS` | A small tree, compared from another node | No difference |
