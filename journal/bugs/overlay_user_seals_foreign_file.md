# Through an overlay, any user could seal any file

**Found by:** An independent tester, a model.

**Symptom:** An ordinary user sealed root's file of mode 0600 for good.

**Cause:** The kernel checks nothing for a `system.` attribute, and overlayfs forwards it with the credentials of its
mounter.

**Fix:** The thread's own credentials in `/proc` must permit the seal too. A request with user ID 0 whose thread is not
visible is refused, since it can come from any user of an overlay.

**Cost:** By count: one or two reads of `/proc` for each seal. Root outside the daemon's PID namespace can no longer
seal.

**Test:** `regressions/permissions/overlay_user_seals_foreign_file.py`.
