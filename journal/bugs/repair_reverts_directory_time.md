# A repair set the modification time of a shared directory back

**Found by** an independent tester of backup and restore, a model.

**Symptom.** After a restore, the time was that of the start of the sharing.

**Cause.** The rebuild copied the time of the index, and dropped the times record.

**Fix.** It takes the time of that record if the directory is shared and the time is later than the change time of the index, as a node
does.

**Cost.** None.

**Test.** The scenario `repair_reverts_directory_time`.
