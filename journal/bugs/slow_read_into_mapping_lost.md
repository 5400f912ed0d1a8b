# A slow read into a mapping lost its data

**Found by:** An independent tester, a model.

**Symptom:** A read from another filesystem into a shared mapping took 70 s, or 25 s beside a large write-back. All calls succeeded, and the file had zeros.

**Cause:** `PageWatcher` released a dropped page after 60 s, or after 5 s beyond its limit of 64 MiB, although the read still had it pinned.

**Fix:** The limit on the age is gone. Beyond 64 MiB, a page older than 5 s is released only if a scan of `/proc` finds no blocked read into it and no blocked
`process_vm_writev` to a process that maps a file of the mount. If 64 MiB more are waiting, the oldest count as unwatched.

An asynchronous read has no blocked call that shows its buffer. So all writable mappings of a process count as pinned while it has a descriptor whose reads pin
their buffers, and uses AIO or has an io_uring whose `SqHead` differs from its `CqTail`. After a crash of the daemon, one scan reports a possible loss for each
file that such a process maps, or one that has read from storage and has an `O_DIRECT` descriptor.

Those counters were [no proof](hidden_ring_read_into_mapping_lost.md), and are no longer used.

**Still open:** the data is not saved across a crash, and the `EIO` also hits
reads into other memory.

**Cost:** Up to 64 MiB are compared each second for as long as their files are open with `O_RDWR`, not for 60 s. Beyond that size, the node scans all processes
every 3 s, and keeps up to twice the pages (from the code).

**Test:** `regressions/mapping/slow_read_into_mapping_lost.py` and `write_back_releases_pinned_pages.py`, and
`slow_ring_read_into_mapping_lost.py` and `daemon_crash_loses_mapped_read.py`.

**Expected failure:** `known_issues/data/crash_fails_slow_mapped_read.py`.

**An upgrade from 1.2.1:** `known_issues/upgrade/upgrade_fails_slow_mapped_read.py` gets `EIO`. The loss was not silent, whether the pages were dropped just before the
upgrade, 8 s before it or after it (one run each).
