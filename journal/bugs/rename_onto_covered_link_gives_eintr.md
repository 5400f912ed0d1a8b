# A `rename` onto a hard link below a mount gives `EINTR`

**Found by:** A model that read the source. Another model reproduced it.

**Symptom:** The call failed without a signal after another node had removed a second link. The target was a mountpoint in another mount namespace.

**Cause:** `check_moved_inode()` cannot exclude that the source is the same file under its removed name. It answers the revalidation with `EINTR`, the only reply that keeps the mounts on the dentry.

**Fix:** None was built. Any other way to force a second lookup detaches the mount, even if the `rename` then fails.

**Test:** `known_issues/names/rename_onto_covered_link_gives_eintr.py`.
