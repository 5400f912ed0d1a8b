# A hard link gives `ESTALE` through an overlay

**Found by:** An independent tester, a model.

**Symptom:** It does so after the removal of the file's first name.

**Cause:** From the kernel's source. Both names share one overlay inode, which keeps the upper dentry of the first. `ovl_dentry_revalidate_common` revalidates that
dentry for either name, and `ovl_revalidate_real` turns a failure into `ESTALE`, which keeps the overlay's dentry. So the repeated call fails too.

**Fix:** None. `fuse_unlink` ends the timeout of that dentry, so each use sends a LOOKUP of the removed name, and only the old inode passes `fuse_dentry_revalidate`.
`fuse_lookup_init` builds the same request for a real lookup of that name, which must give `ENOENT`. No error helps: each one either fails the revalidation or is returned.
No notification reaches a dentry of the overlay. Only the caller's kernel stack tells the two requests apart, and a mistake there would bring a removed name back, so that was not built.

**Cost:** None.

**Test:** `known_issues/names/overlay_hard_link_estale.py`.
