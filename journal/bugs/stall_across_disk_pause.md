# A failure during a long pause of the disk stalls for over 30 s

**Found by:** A chaos run, then an independent tester, a model.

**Symptom:** A node is isolated, and 12 s later the disk pauses for 20 s: a read takes 36 s. The coordinator is killed
during a pause of 28 s: a read takes 31.4 s.

**Cause:** A recovery needs the disk for its view, its preemption and its replay, and the victim's lease must end
between the last two.

**Fix:** None is possible for the whole kind. In the first case, the disk itself is unavailable until 32 s, so only an
eviction before the pause would help. That needs a link timeout below 8 s instead of the documented 15 s, and for any
timeout T, a pause from T - 1 s to 31 s fails again. In the second, a heartbeat that the pause has held completes when
it ends. No observer can tell when it was issued, so the wait of 3.375 s follows the pause. A refused connection cannot
replace that wait: a firewall refuses too, and the kernel of a dead daemon answers from its caches until the lease ends.
Failing the call with `EIO` at 30 s would break the promise that a pause of the whole disk fails no call.

**Cost:** None.

**Test:** `stall_across_disk_pause` and `stall_across_disk_pause_and_kill`, both expected failures.
