# A blocked scan of /proc hid lost stores

**Found by:** An independent tester, a model, in four forms. Release 1.3.0 had none of them.

**Symptom:** After a lease expiry, the `munmap` of a job with two threads returned after 13 s, and the job exited with 0 and lost its stores. A locked address space of
any other process did the same. After a crash of the daemon, such a process delayed the `SIGBUS` of a job without a limit. Beside it, a hole punch on a healthy volume
made `fsync` give `EIO`.

**Cause:** One thread scanned all processes in turn, and used `map_files`, which waits for the address space, for each read-only shared mapping of the mount and for each
shared mapping of a possible overlay. Anonymous shared memory passed for an overlay, since its device is in no mount table. After a lease expiry, a timeout counted as
"a descriptor exists", which releases the page that keeps `munmap` waiting.

**Fix:**

- `ProcessScanner` inspects each process in a task of its own, and a finding takes effect at once. A blocked process delays only itself, and occupies one thread per scanner.
- The lease expiry has no timeout. Only a descriptor that was found releases the page, and the search for one reads no mappings.
- If the scan for a lost write-back is incomplete after 10 s, the file is marked and the reply waits for that. The second scan, which omitted the processes that do not
  see the mount, is gone: such a process can still map a file.
- `map_files` is used only for a read-only mapping of the very file in question, or for a file of an overlay that a lookup in the cache does not show to be on another
  filesystem. The devices of `memfd_create` and `eventfd` are no overlays. The punch and the reads into mappings inspect only writable mappings.

The other users of these scans already failed safely: the punch reports a possible loss, a page read waits or fails, and `LostLockBarrier` waits or gives `EIO`.

A first draft tested the `st_blksize` of the overlay's root. That shows only the upper layer, so the scans for read-only mappings would still have blocked.

**Still possible:** `maps` itself waits for the address space before Linux 6.17, and later while a listed mapping is being changed. `map_files` waits for a deleted file of
any overlay, unless it is mapped writable and its directory still exists. Such a process can cause a needless mark after a real loss, or a needless `EIO` after a punch under a mapping, but no success.

**Cost:** A scan after a fault takes up to four short jobs per process instead of one long job. Nothing changes without a fault.

**Test:** `threaded_munmap_loses_stores.py`, `blocked_scan_lets_munmap_lose_stores.py`, `blocked_scan_delays_loss_signal.py` and `unrelated_process_fails_punched_file.py` in
`regressions/mapping/`. In the second and third, one inspection stays blocked.
