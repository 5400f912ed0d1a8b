# A `chmod` missed a hard link in a rootless overlay

**Found by:** A tester (a model).

**Symptom:** After `ln file link; stat link; chmod 600 file` on a file of the lower layer, another user could still write through `link`.

**Cause:** A trace shows that overlayfs looks the new name up again, without any failed revalidation. Without root it stores no origin (`ovl_decode_real_fh` needs
`CAP_DAC_READ_SEARCH`), so it makes a second inode with its own copy of the mode. With an upper directory on tmpfs or ext4, both names kept one inode.
The reason for that difference was not found; the filesystem of the lower layer does not matter.

**Fix:** None. The daemon sees only the mounter's credentials, for which each access is permitted. Refusing the LINK of a file with an empty `user.overlay.origin`
would close the hole, but also fail each package upgrade in such a container, and `cp -al` of its layer.

**Test:** `known_issues/names/rootless_overlay_link_ignores_chmod.py`.
