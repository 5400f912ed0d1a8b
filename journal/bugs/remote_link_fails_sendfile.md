# Reply pins stalled a mixed load under protocol 1.1

**Found by:** The reviewer of the mapping fixes, a model.

**Symptom:** Stalls of 1 to over 30 s, with `EIO` and `SIGBUS`, without a fault.

**Cause:** That of [disk_pause_fails_sendfile](disk_pause_fails_sendfile.md). Kernel stacks showed another: a pin waited
for a thread that was already in a later `link`, `mmap` or page fault.

**Fix:** The wait also ends if `/proc` shows a later call or a fault. The pin of a page READ lasts 1 ms. In six runs
of such loads, no call then took 0.6 s.

**Cost:** By count: one more read of `/proc` per sample of a blocked thread.

**Test:** `tests/scenarios/regressions/sizes/remote_link_fails_sendfile.py`.
