# A new ACL admitted the former group

**Found by:** An independent tester of clients and applications, a model.

**Symptom:** After a remote `chgrp` and `setfacl` of a directory, a member of only its former group opened files in it,
about 10 times in 100 cycles.

**Cause:** The [fix for changed owners](remote_chown_gives_estale.md) compared the group with that of the last reply.
The kernel may have discarded that reply, and then applied the new group entry to the old group. An untraced caller got
the real ACL in any case.

**Fix:** `AttributeTracker` knows whether the ownership is among the permissions that the kernel has not stored. Until
it has, a permission check gets the caller's own ACL, and an untraced caller `ESTALE`. A thread that is preempted
between reading the ACL and the group can still mix them, as on a local filesystem.

**Cost:** By count: two reads in `/proc` in that race.

**Test:** `AttributeTrackerTest`. `acl_with_old_group_admits` failed in every run before the fix, and in 1 of 26 after it
on a busy machine, presumably by that preemption. It stays an expected failure.
