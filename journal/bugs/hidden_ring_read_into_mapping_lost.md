# An io_uring read that `/proc` did not show lost its data

**Found by:** A review of the assumptions about the kernel, by a model.

**Symptom:** A slow read from another filesystem into a shared mapping and the `fsync` after it succeeded, and the file had zeros. All 9 variants of the test lost their data.

**Cause:** The [scans](slow_read_into_mapping_lost.md) took the absence of a sign for proof that no read was pending.

| Assumption | Why it is false |
|---|---|
| A ring with equal `SqHead` and `CqTail` is idle | A multishot request has several completions |
| `/proc/PID/fd` and `maps` describe the process | They are empty once the main thread has exited |
| Each ring has a descriptor | A registered one needs none |
| The source of a pending read is open | It can be closed, or registered with the ring |
| A scan sees every process | Not from a PID namespace, or without root |

**Fix:** The counters are no longer read, and the descriptors of all threads are. The two decisions now have different rules, in `pinned_ranges.cpp`:

- Keeping a page costs only memory, so any one sign keeps it: a ring, its mapping or its thread, AIO, an open source, or a blocked read whatever its descriptor. A daemon that cannot see every process keeps all pages, up to the limit.
- If pages were released all the same, `fsync` fails for a process that uses io_uring or AIO and has a source open, a registered file or a ring without a descriptor. It also fails for a blocked read whose descriptor is closed.

**Still open:** released pages of an uninspectable caller, of an asynchronous read whose unregistered source is closed, or of a ring with neither a descriptor, a mapping nor a thread.
An error for these would hit every job that writes over 64 MiB through a mapping in a container, or with an idle ring, as libuv has one.

**Cost:** An idle ring beside an open source now fails the `fsync` of unwatched, dropped pages too. `limits/ring_read_into_unwatched_pages.py` had a file of a second mount open, which had
failed it now and then, and now always did. It opens that file only for its check.

**Test:** `hidden_ring_read_into_mapping_lost.py`, `slow_read_of_closed_source_is_lost.py` and `uninspectable_slow_read_is_lost.py` in `regressions/mapping/`.
