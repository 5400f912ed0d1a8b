# One dropped write of a bucket undid a rename

**Found by:** An independent tester, a model.

**Symptom:** After the disk had dropped a checkpoint's write of a bucket, the next mount listed the old name of an
fsynced rename, and `fsck` found nothing.

**Cause:** As in [lost_inode_write_reverts_file](lost_inode_write_reverts_file.md).

**Fix:** The same read-back.

**Cost:** The same.

**Test:** The scenario `lost_bucket_write_undoes_rename`.
