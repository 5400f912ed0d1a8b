# Which calls drop the pages of a mapping

## A change of metadata on another node

The inode lock backed the pages, so a remote `chmod`, `rename` or `link` made every job read its mapped assets again.

| Option | Verdict |
|---|---|
| Compare the data version at the next grant | A mapping sends no request, so it would be stale until then |
| Invalidate with the size update, which follows the commit | A third node could read the new data first, and a crash of the writer would omit the update |
| A message to all watchers before the first write of each grant | A round trip per lock transfer for every shared log, and connections between all writers |
| PW for metadata and EX for data | Owners already use PW, and each holder assumes EX for a dirty record |
| A second lock, taken only when the inode lock is lost | Chosen. Writers share it in CW, so it costs one request per file and writing node, and none without watchers |

A writer finds such a node only while that watches the file. So the last close starts an invalidation, and the next first `open` waits for it.

## The limit of writable pages

256 MiB of writable pages evicted the older half, even if they were clean. The limit bounds the reserved space, so it now counts only pages that have any.
The kernel bounds the dirty ones. 10,000 random loads from 512 MiB now cause no major fault. A sparse array above the limit is still read again.

## Write-back

An invalidation launders one page per request: 32,768 for 128 MiB. The worker now calls `sync_file_range` first, and filling and writing back that file takes 1,175 requests.
[The first design](coherent-mappings.md#options) had rejected this because the daemon would wait for its own mount. A job that causes no write-back for 1 s is abandoned.

For a local `stat`, `chmod`, `rename` or `link`, that call suffices, and the pages stay. Files of up to 4 MiB are still invalidated, since only that stops the
storing threads, which their atomic commit needs.

## A futex that nobody polled

`lmdb_dead_writer_blocks` failed in 2 of about 40 runs under load. A node looked for futex waiters only after it had lost the lock of their file. If the waiter was
the last user, nothing noticed the death of the mutex's owner. `lmdb_last_waiter_blocks` forces that order, and a page READ of such a file now starts the search too.
