# A descriptor whose close reports nothing hid lost stores

**Found by:** An independent tester, a model, who read the fix of [exit_hides_lost_stores](exit_hides_lost_stores.md).

**Symptom:** A job lost stores, called `munmap` and exited with 0, and every node read the old content without an error.

**Cause:** Each descriptor counted as a report to its process. But `O_PATH` sends no FLUSH, and `close_range`, `dup2` and `execve` discard its error. The check of an exit also
required a remaining mapping, so it missed a descriptor with `O_RDONLY` or `O_WRONLY` after the `munmap`.

**Fix:** A failed FLUSH counts as a report only if `/proc` shows its caller in `close`, or failing anyway. If no failed FLUSH of an open file was a report, its RELEASE makes the
readers fail. The decision waits for the RELEASE because each child process discards the errors of the descriptors that it inherits. The scan ignores `O_PATH`, and the
check of an exit needs no mapping.

**Still open:** RELEASE is asynchronous, so a reader directly after `dup2` can precede the mark.
The same tester found the losses for [a name](shared_memory_name_hides_lost_stores.md) and in [a chroot](chroot_hides_lost_stores.md).

**Cost:** Nothing without a loss. After one, each failing FLUSH waits for a read of `/proc`, and one in `execve` for the timeout of 3 s. The failed `close` of an
uninspectable caller makes the file unreadable until `sync FILE`.

**Test:** `regressions/mapping/unchecked_descriptor_hides_lost_stores.py` and `other_descriptor_hides_lost_stores.py`.
