# A command in a container acted on another volume

**Found by:** An independent tester, a model.

**Symptom:** `rollfs freeze PATH` froze the volume that the host has at that path.

**Cause:** The control socket is named after the path.

**Fix:** Each request carries the device number of its path, and the daemon refuses another one. The client
then tries the volume's other mountpoints. Daemons and clients up to 1.2.0 do not check it.

**Cost:** By count: one read of the mount table per command.

**Test:** `tests/scenarios/regressions/recovery/command_reaches_wrong_volume.py`.
