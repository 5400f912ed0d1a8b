# An inotify watch kept a removed directory

**Found by:** The model that fixed [orphan_leak_with_inotify_watch](orphan_leak_with_inotify_watch.md).

**Symptom:** 10 of 10 directories were still allocated 30 s after their removal.

**Cause:** A watch ends when a dentry is dropped while the cached link count is 0. A lookup had dropped it
earlier, and a handle does not open a directory without one.

**Fix:** The monitor gives the orphan a temporary name in the root, which only a worker with a
[`LookupOverride`](reused_name_breaks_getcwd.md) finds, and removes that. The lookup would move the dentry of
a working directory, so the stale handle must first prove that there is none. That needs root; for a file it
is unnecessary.

**Cost:** By count: two opens by handle every 3 s for each removed directory that stays in use.

**Test:** `regressions/watch_keeps_removed_directory.py`.
