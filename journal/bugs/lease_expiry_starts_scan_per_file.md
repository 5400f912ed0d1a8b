# A lapse of the lease started a scan of `/proc` for each dirty file

**Found by:** A model that ran the chaos run on 64 nodes.

**Symptom:** 6,651 threads were blocked on `/proc/PID/maps`, and the machine ran out of task IDs.

**Cause:** Each file with a [withheld write-back](munmap_after_lease_expiry.md) started its own scan, which outlived its timeout
and the lapse.

**Fix:** `MappingScanner` runs one scan at a time, also across lapses. The files that arrive meanwhile share the next one.
Each dirty file still takes up to two blocked threads until the lapse ends.

**Cost:** A file can wait for two scans, within the same timeout of 10 s (counted).

**Test:** `regressions/lease_expiry_starts_scan_per_file.py`.
