# An ACL that was set through an overlay had no effect

**Found by:** An independent tester, a model.

**Symptom:** After `setfacl -m other::---`, other users still read and wrote the file.

**Cause:** After a SETXATTR the kernel only expires its attributes. Overlayfs then copies the stored mode, and never
refreshes that copy.

**Fix:** If an access ACL changes the mode, the worker makes the kernel store it before the reply. The daemon cannot
tell root's call through an overlay from a direct one, so this applies to all.

**Cost:** By count: one job with one GETATTR for each ACL that changes the mode, as in `cp -a` on a volume with ACLs.

**Test:** `regressions/permissions/overlay_ignores_acl_revocation.py`.
