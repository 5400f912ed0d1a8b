# A job whose file lock had ended with its mount wrote through the next one

**Found by:** Suspected by a model that read the source. Another model reproduced it.

**Symptom:** A node was killed and mounted again. Its job still had the old descriptor, and appended by path to the output of the lock's new holder.

**Cause:** The barrier after a lost lock lived in the memory of one mount.

**Fix:** Each locked file has an empty marker file in `/run/rollfs-locks`. A new mount at the same path scans the processes for the marked files of mounts without a daemon,
and denies them as after a rejoin. Denying every process with any descriptor of a dead mount needs no markers, but would deny each dispatcher with a log on the volume.

A marker also names its volume, so a new mount at another path counts the mounts of that volume that have ended or are in no mount table of its own. A running one is another node.

Markers used to stay after a kill until a mount at the same path, and after a return to 1.3.0, which made a running mount look ended. Any new daemon now removes those whose device is absent from
`/sys/class/bdi`, and a predecessor removes its own if its successor has not locked their directory. One empty directory stays for each device number.

A mount at first searched only once, so one that already existed admitted the holder. It now searches again before its first request in each view.

Not covered: the moment between the grant to a new holder and this node's receipt of that view, a lock of a mount that is still attached and has a daemon, an earlier mount of 1.3.0 or without root, a holder that has closed the dead descriptor and ignored the error, and orphans from before the new mount.

**Cost:** By count: one `mknod` and one `unlink` on tmpfs for the first lock and the last unlock of a file on a node. Each request compares the epoch, and each view costs a listing of the markers' directories. A scan of all processes if a mount finds markers.

**Test:** `regressions/locks/lost_lock_holder_uses_new_mount.py`, `lost_lock_holder_uses_other_path.py`, `lost_lock_holder_uses_older_mount.py` and `lock_markers_are_left_behind.py`.

**Expected failure:** `known_issues/names/rejoined_lock_holder_uses_other_mount.py`, from a tester (a model). A mount that has rejoined admits new opens of the file,
which the scan of another mount cannot tell from the holder's.
