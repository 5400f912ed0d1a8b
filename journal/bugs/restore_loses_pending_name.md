# A restore with few free inodes lost a pending name

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** The repair of an undamaged copy failed, and a durable name was gone.

**Cause.** The repair erased all records of pending names, even if their directory could not be rebuilt. It could also allocate them
first.

**Fix.** Those records stay claimed. The names of a directory that was not rewritten remain in them, listed in the table of slot 0, and
the first mount moves them to their buckets.

**Cost.** None. The report has a `not repaired` line for the directory, although the volume is clean.

**Test.** The scenario `restore_loses_pending_name`.
