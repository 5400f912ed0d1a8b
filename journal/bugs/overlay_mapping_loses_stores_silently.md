# A mapping through an overlay lost stores without a signal

**Found by:** An independent tester, a model.

**Symptom:** A job without a descriptor stored to its mapping, the daemon crashed, and the job exited with 0.

**Cause:** The scans of `/proc` compare devices, and such a mapping or descriptor shows that of the overlay.

**Fix:** `identify_file` asks for the attribute `system.rollfs.identity` through the link in `/proc`. Overlayfs forwards
that without a lock, and the daemon answers its own threads at once with the inode number. The answer has a secret,
since any user can put a FUSE filesystem under an overlay. All scans of descriptors and shared mappings use this, also
those for futexes, appends and reads into mappings.

Not built: a match by the overlay's inode number or file handle, which after a copy-up are those of the lower file.
`upperdir` in `mountinfo` is the mounter's text, and can be relative.

**Cost:** By count: a scan makes one `statx` for each shared mapping of another device, and one request for each
descriptor or shared mapping through an overlay. A scan waits if such a file is on another volume whose daemon is
paused.

**Test:** `regressions/mapping/overlay_mapping_loses_stores_silently.py`.
