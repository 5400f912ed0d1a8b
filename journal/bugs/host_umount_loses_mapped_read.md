# After `umount` on the host, reads into a shared mapping were lost

**Found by:** An independent tester, a model.

**Symptom:** A container read from another filesystem into a mapping while another node polled the file. 99 of 100 reads
were missing after `msync` and `fsync`.

**Cause:** The worker holds the watched pages through a detached mount, which it could only copy from a mountpoint.

**Fix:** It [mounts the connection itself](host_umount_admits_excluded_user.md).

**Cost:** See there.

**Test:** `regressions/mapping/host_umount_loses_mapped_read.py`.
