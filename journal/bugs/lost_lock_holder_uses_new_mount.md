# A job whose file lock had ended with its mount wrote through the next one

**Found by:** Suspected by a model that read the source. Another model reproduced it.

**Symptom:** A node was killed and mounted again. Its job still had the old descriptor, and appended by path to the output of the lock's new holder.

**Cause:** The barrier after a lost lock lived in the memory of one mount.

**Fix:** Each locked file has an empty marker file in `/run/rollfs-locks`. A new mount at the same path scans the processes for the marked files of mounts without a daemon,
and denies them as after a rejoin. Denying every process with any descriptor of a dead mount needs no markers, but would deny each dispatcher with a log on the volume.

A marker also names its volume, so a new mount at another path counts the mounts of that volume that have ended or are in no mount table of its own. A running one is another node.

Markers used to stay after a kill until a mount at the same path, and after a return to 1.3.0, which made a running mount look ended. Any new daemon now removes those whose device is absent from
`/sys/class/bdi`, and a predecessor removes its own if its successor has not locked their directory. One empty directory stays for each device number.

Not covered: a mount that is older than the end of the other, an earlier mount of 1.3.0 or without root, a holder that has closed the dead descriptor and ignored the error, and orphans from before the new mount.

**Cost:** By count: one `mknod` and one `unlink` on tmpfs for the first lock and the last unlock of a file on a node. A scan of all processes if a mount finds markers.

**Test:** `regressions/locks/lost_lock_holder_uses_new_mount.py`, `lost_lock_holder_uses_other_path.py` and `lock_markers_are_left_behind.py`.

**Undone:** with 02304261, each mount searched again in each view, which denied the holder on older mounts too. A chaos run on 64 local nodes then had about 140 `EIO`s on healthy nodes.
Its history uses all mounts from one process, which was denied on all of them after a kill. After a stop, page reads failed without a denial, probably while 63 mounts scanned `/proc` at once.

**Expected failures:** `lost_lock_holder_uses_older_mount.py` and `rejoined_lock_holder_uses_other_mount.py` in `known_issues/names/`. A mount that has rejoined admits new opens of the file,
which the scan of another mount cannot tell from the holder's.
