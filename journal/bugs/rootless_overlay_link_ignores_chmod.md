# A `chmod` missed a hard link in a rootless overlay

**Found by:** A tester (a model).

**Symptom:** After `ln file link; stat link; chmod 600 file` on a file of the lower layer, another user could still write through `link`.

**Cause:** A trace shows that overlayfs looks the new name up again, without any failed revalidation. Without root it stores no origin (`ovl_decode_real_fh` needs
`CAP_DAC_READ_SEARCH`), so it makes a second inode with its own copy of the mode. With an upper directory on tmpfs or ext4, both names kept one inode.
The reason for that difference was not found; the filesystem of the lower layer does not matter. The `d_drop` in `ovl_instantiate` forces the lookup on
any filesystem, and on tmpfs both names still had one inode after a remount had pruned the dentries. The test machine refused function tracing.

**Fix:** The daemon repeats the checks of `open`, `truncate`, `chmod`, `chown` and changes of times, ACLs and `user.` attributes with the credentials of the calling thread, for a file that has several links and an empty
`user.overlay.origin`. An earlier analysis had missed that `/proc` shows them. Refusing the LINK instead would fail each package upgrade in such a container.

**Regression:** A tester (a model) found that the fix denied the next `read` of a descriptor from before the copy-up, after a `chmod`: overlayfs opens the upper file only then.
An OPEN whose kernel stack has `ovl_open_realfile` without `ovl_open` is now exempt (`regressions/permissions/rootless_overlay_denies_open_descriptor.py`).

**Still open:** The two names have different inode numbers and locks. The overlay answers `access` from its old mode, can refuse a permitted caller, and alone checks reads
of extended attributes, and all calls of an uninspectable thread. `access` reaches the daemon at most as a GETATTR with the mounter's credentials, which has no access mask. A truncation is not checked while the node has the file open for writing, since `ovl_setattr` hides
its descriptor. After a live upgrade or a crash, changes are checked only from the next `open` on.

**Cost:** By count: a read of the extended attributes for each `link`, and for each `open` that was already checked again. Up to five reads of `/proc` for each use of such a file.

**Test:** `regressions/permissions/rootless_overlay_link_ignores_chmod.py` and `rootless_overlay_link_accepts_foreign_acl.py` (the first fix had let a former owner regain access with an ACL),
and `rootless_overlay_link_accepts_foreign_times.py`.
`known_issues/names/rootless_overlay_link_has_other_inode.py` shows the second inode,
and `rootless_overlay_link_admits_former_owner.py` the remaining permission hole.
