# A job read older data than its own stores

**Found by:** A tester (a model).

**Symptom:** After a crash of the daemon had lost its stores, `pread` through the job's descriptor returned the old bytes. For an unlinked scratch file, only `close` reported the loss.

**Cause:** Only page faults checked whether their descriptor was open at the loss.

**Fix:** `read` and `copy_file_range` check that too. A descriptor with `O_RDONLY` counts until [each writer is notified](bystander_blocks_reads.md), since its process can have mapped the file through another one.

**Still open:** once another process of the node has loaded a page through a new descriptor, the old mapping shows it without a request. No fix was built. Failing those loads too would
deny the file to each new job of the node while any old descriptor is open, and `/proc` does not tell an old mapping from a new one, so a signal needs a list of the processes at the loss.

**Cost:** After a loss of stores, a process that only reads through an older descriptor can get `EIO`, until its `fsync` or a new `open`.

**Test:** `regressions/mapping/read_after_lost_stores.py`. `known_issues/data/load_after_lost_stores.py` is an expected failure.
