# A slow read into a mapping lost its data

**Found by:** An independent tester, a model.

**Symptom:** A read from another filesystem into a shared mapping took 70 s, or 25 s beside a large write-back. All calls succeeded, and the file had zeros.

**Cause:** `PageWatcher` released a dropped page after 60 s, or after 5 s beyond its limit of 64 MiB, although the read still had it pinned.

**Fix:** The limit on the age is gone. Beyond 64 MiB, a page older than 5 s is released only if a scan of `/proc` finds no blocked read into it and no blocked
`process_vm_writev` to a process that maps a file of the mount. If 64 MiB more are waiting, the oldest count as unwatched.

**Still open:** an asynchronous read has no blocked call that shows its buffer. It can lose its data if it takes over 5 s in which the node writes back 64 MiB.

**Cost:** Up to 64 MiB are compared each second for as long as their files are open with `O_RDWR`, not for 60 s. Beyond that size, the node scans all processes
every 3 s, and keeps up to twice the pages (from the code).

**Test:** `regressions/mapping/slow_read_into_mapping_lost.py` and `write_back_releases_pinned_pages.py`, and
`known_issues/data/slow_ring_read_into_mapping_lost.py` for the rest.
