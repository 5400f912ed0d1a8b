# An inotify watch keeps a removed directory

**Found by.** The model that fixed [orphan_leak_with_inotify_watch](orphan_leak_with_inotify_watch.md) noted it. Another model reproduced it.

**Symptom.** 10 of 10 directories were still allocated 30 s after their removal. Without the watch they were
freed within 8 s.

**Cause.** A lookup has already dropped the name, so `FUSE_NOTIFY_DELETE` finds nothing. The monitor's open by
handle does not reach a directory.

**Fix.** Not reached.

**Cost.** None.

**Test.** `known_issues/watch_keeps_removed_directory.py`.
