# Changes that their own node saw before the commit

## Problem

A write releases its inode guard before the commit, so that other writes can join it. A read of the same node then returned
data that a loss of the disk undid: `stale_read` in one of five chaos runs. A rename had the same gap. The simulator's
model permitted both, since an interrupted call stayed undoable until *another* node had seen it.

## Options

| Option | Verdict |
|---|---|
| Keep the guards until the commit | Chosen for `rename`: the kernel serializes the changes of a directory anyway, and another node's request waits for the commit in any case. For writes it would end the group commit of one file |
| Wait for any pending commit before each reply | Not built. Reads would wait for unrelated files |
| Keep a commit mark in the inode, and wait for it under the reader's guard | Chosen for writes and `fallocate`. The guard keeps the reply cacheable |

`chmod`, `link` and a truncation to the same size wait too, since their replies show the size.

## Cost

One comparison per read or `stat`, and no message, request or disk command, unless that file has a pending commit. The reader then waits
for it, and also commits the running transaction. Writes to private unlinked files, and with `writeback`, set no mark unless they commit.

## Related fixes

| Fault | Fix | Cost |
|---|---|---|
| The RELEASE that ends a `flock` was still queued when another node's query was answered | A marker passes through the kernel's queue first. Linux 7.3 refuses it for the root directory, so it names a locked file | One write and one read of `/dev/fuse` per batch of queries that finds a lock |
| A damaged log blocked calls forever | A node with a call older than 30 s reads the pending logs itself, and fails such calls if one is damaged. No message is needed, so it works under protocol 1.1 | None before that |
| `copy_file_range` discarded stores to a page that was first read during the call | With an `O_RDWR` descriptor, only a page-aligned extension is served; the kernel does other copies with reads and writes. Delaying the page's READ would not help: the kernel waits for that page and then discards it | Such copies take one commit per pipe buffer, not per MiB |
