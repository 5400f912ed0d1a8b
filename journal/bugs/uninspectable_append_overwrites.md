# RWF_APPEND of an untraced caller overwrote other appends

**Found by:** An independent tester, a model.

**Symptom:** About 120 of 1,000 fsynced records were lost if the daemon had its own PID namespace.

**Cause:** A write whose flags were unknown went to its offset.

**Fix:** It runs if its offset is the end under the inode lock, or cannot have been the cached size. Otherwise the
daemon refreshes that size and fails the write with `EINTR`, which many runtimes repeat. After each size update, a
worker takes the kernel's lock of the inode, which proves that no append has an earlier size.

**Cost:** A valid `pwrite` of such a caller can get `EINTR` too, if it overlaps another node's change of the size,
or under protocol 1.1 follows one. By count: one worker job per size update on a node with a writable descriptor.

**Test:** `tests/scenarios/regressions/sizes/uninspectable_append_overwrites.py`.
