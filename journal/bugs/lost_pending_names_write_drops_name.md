# One dropped write of a replay lost a pending name

**Found by:** An independent tester, a model.

**Symptom:** After the disk had dropped a replay's write of a record of pending names, a created name was absent.

**Cause:** The replay closed the log on the acknowledgement, and the table's checksum does not cover that record.

**Fix:** The read-back of [lost_inode_write_reverts_file](lost_inode_write_reverts_file.md).

**Cost:** One read per replayed sector (counted).

**Test:** The scenario `lost_pending_names_write_drops_name`.
