# `disk check` made a copy pass for the original

**Found by:** A tester, a model, whose script was lost. Another model reproduced it.

**Symptom:** After the check, a plain mount accepted the copy of a mounted volume, with the secret and the addresses of the original.

**Cause:** On a device without an identifier, only the missing reservation shows a copy. The check leaves one.

**Fix:** The check refuses what a mount refuses as a copy.

**Cost:** Such a disk can be checked only after `fsck --repair`, or a mount with `adopt_device`.

**Test:** `regressions/damage/disk_check_hides_copy.py`.
