# A live upgrade after umount took the wrong device number

**Found by:** An independent tester, a model.

**Symptom:** The barrier after a lost lock, and every other inspection of `/proc`, matched no file.

**Cause:** The successor, and the inspection service after a crash, took the device number of the mountpoint's
path.

**Fix:** The successor reads it from the `fdinfo` of `/dev/fuse`, which needs nothing from the predecessor. On
a kernel without that field, it refuses the upgrade unless the path is a rollfs mount; that branch was not
run. The inspection service gets the daemon's number.

**Cost:** That refusal.

**Test:** `tests/scenarios/regressions/upgrade/upgrade_wrong_device.py`.
