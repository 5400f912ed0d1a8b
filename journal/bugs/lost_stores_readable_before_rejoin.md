# A job exited with 0 on a fenced node, and other nodes read the old content

**Found by:** The developer, a model, as the remainder of [exit_hides_lost_stores](exit_hides_lost_stores.md).

**Symptom:** A job without a descriptor stored to its mapping and exited with 0 while its node had no disk path. Another process of that node had the file open.
Other nodes read the old content until the rejoin, and for good if the node died first. On disk format 1 they always did.

**Cause:** `munmap` and an exit wait only for pages under write-back. With a descriptor on the node, the daemon released the page that it withholds for this,
because `sendfile` would read it after it had become stale. Disk format 1 got no mark.

**Fix:** The page stays withheld if a process without a descriptor maps the file, or waits in `munmap` or an exit. At the expiry of the lease, a waiting process counts only if it or
an ancestor has used the file through `O_RDWR`. The call returns once the stores are durable, or the inode makes reads fail.

**The fix has a narrower bug of its own:** while that call waits, `sendfile`, `splice` and `copy_file_range` through the other descriptor can read the withheld page after another node has
changed it, and end at the old size. That needs all conditions of the loss, and also such a copy and a remote change, so the fix stays.

**A failed attempt** withheld a page without data instead. The worker mapped and dirtied the page at offset 2^62, which lies below an inflated size, and the daemon released the real page once
that write-back had arrived. The job exited all the same, in each of three kinds of fault. Inferred from the kernel's source as remembered: a call that already waits has listed its pages, and looks for further ones only after a full batch.

Format 1 now gets the mark from offset 0, in the flag that the offline repair already uses.

| Rejected | Why |
|---|---|
| Fail the reads of each file with an abandoned write intent | `msync`, one more load and the death of the node would make confirmed data unreadable |
| Withhold a page of each dirty file, which needs no scan of `/proc` | `fsync` waits for all write-backs of its file, in the kernel, so it would no longer time out on a `soft` mount |
| Hold the exit with `ptrace` | The descriptors close before that hold, so a pipeline would already continue |

**Still open:** the wait covers 256 dirty files of a node (`many_dirty_mappings_exit_early`), and no process that `/proc` hides or that the scan reaches after 2 s. Before Linux 6.16 no `munmap` waits.
Only a blocked thread keeps a withheld page locked. Without the bound, a node with many dirty files would use up the tasks of its machine, and without the lock, mappings would use the stale page.
A signal to the other jobs at the expiry would miss those that are exiting, and kill the rest in a pause of the disk that loses nothing. None of these was built.
Members with release 1.3.0 or 1.2.1 ignore the mark of format 1, and [can erase it](old_member_erases_lost_stores_mark.md).

**Cost:** Nothing while the node has a lease. Without one, a dirty file with a descriptor takes a second scan of `/proc`. While a job without a descriptor waits, so do
`close` and `fsync` of that file on its node, also on a `soft` mount. An `fsync` sends its request, whose timeout is 30 s, only after the release of the page.
After a loss of the disk path, it failed after 34 s in one run. A tester saw 56 s, which matches an eviction after 15 s and a scan that reaches its timeout of 10 s.

**Test:** `regressions/mapping/lost_stores_readable_before_rejoin.py`, and `format_1_exit_hides_lost_stores.py`. `known_issues/data/waiting_exit_leaves_stale_page.py` is an expected failure.
