# An inlined `lookup_open` stalled a create

**Found by:** A reviewer (a model), from stack traces of Linux 6.18. It has not been observed: the test kernel has the symbol.

**Symptom:** `open` with `O_CREAT` waits for 1 to 10 s with its directory locked, if another node has just changed a name there.

**Cause:** The daemon recognized the permission check of a create only by the frame `lookup_open`.

**Fix:** A call with `O_CREAT` in `path_openat` also counts, unless a frame shows another step of the open. The opens of io_uring and of 32-bit programs still need the frame.

**Cost:** None.

**Test:** `CallPhaseTest`.
