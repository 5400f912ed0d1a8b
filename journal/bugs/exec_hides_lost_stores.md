# `execve` on an evicted node let a job succeed before its loss was recorded

**Found by:** A tester (a model), as the remainder of [exec_then_crash_hides_lost_stores](exec_then_crash_hides_lost_stores.md). The developer, a model, found the same for `close_range` and `dup2`.

**Symptom:** A job with lost stores ended its descriptor with one of those calls, and exited with 0. Other nodes read the old content until the rejoin, and for good if the node failed first.

**Cause:** Those calls discard the error of their FLUSH. Only the RELEASE marked the file, and no call waits for a RELEASE.

**Fix:** Without a membership, a failed FLUSH whose error no caller has got waits for the rejoin and for the mark. It is answered as before once a scan finds another descriptor of the file, since
a child that starts a program must not wait. It also ends for a fatal signal, an unmount, or a late inspection that shows a `close`.

**Still open:** the call does not wait if it is uninspectable, or if any process of the node has another descriptor of the file: a FLUSH does not show whether it is the last of its description.
On a node that is a member, the mark follows the call by one commit. The death of the node [ends the wait](kill_during_exit_hides_lost_stores.md).

**Cost:** Nothing without a loss. That call waits on a `soft` mount too. On a kernel that closes the descriptors under the lock of `execve`, so does each reader of that process's `stat` or `maps` in `/proc`,
such as `ps`. Only Linux 7.3 was tested, which does not. A scan that takes over 10 s and outlasts the rejoin can mark a file whose writer would have got the error.

**Test:** `regressions/mapping/exec_hides_lost_stores.py`.
