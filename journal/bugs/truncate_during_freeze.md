# A mapped file was truncated during a freeze

**Found by.** An independent tester, a model.

**Symptom.** `O_TRUNC` emptied a file under a freeze, if the node had once mapped it through a descriptor that
was still open.

**Cause.** A flush can wait for a truncation, so the scheduler started such truncations during any pause.

**Fix.** It does so only while a freeze or a handover is draining, and the freeze then waits for them.
Starting one whenever a flush needs it was rejected, since the frozen volume would still change.

**Cost.** If the file has dirty pages, the kernel withholds them behind the waiting truncation, so its readers
wait for the thaw too.

**Test.** `regressions/truncate_during_freeze.py`.
