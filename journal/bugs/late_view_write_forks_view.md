# A late view write gave one epoch two views

**Found by:** An independent tester, a model.

**Symptom:** A dead coordinator's first copy of a view landed after its successor had committed the same epoch. An
isolated member installed it, and a healthy node was evicted.

**Cause:** Of two copies with one epoch, the reader took copy 0.

**Fix:** It takes the copy that is written second. Only one coordinator ever writes that, since a successor would have
found the first. The coordinator also rewrites the view if the copies differ. Skipping an epoch was rejected, because a
reader takes the view before an uncommitted one for durable. For the same reason, a member that still lacks the epoch
can get the late copy during the first write of the next view. That window is one disk write long, and closing it needs
the writer's key in the announcement.

**Cost:** None.

**Test:** The scenario `late_view_write_forks_view`.
