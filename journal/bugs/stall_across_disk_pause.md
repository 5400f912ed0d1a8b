# A failure during a long pause of the disk stalls for over 30 s

**Found by:** A chaos run, then an independent tester, a model.

**Symptom:** A node is isolated, and 12 s later the disk pauses for 20 s: a read takes 36 s. The coordinator is killed
during a pause of 28 s: a read takes 31.4 s.

**Cause:** A recovery needs the disk for its view, its preemption and its replay, and the victim's lease must end
between the last two.

**Fix:** [Shorter recoveries](../shorter-recoveries.md) narrow both cases, so the scenario now pauses for 25 s from 6 s on. None is possible for the whole kind: for any link timeout T,
a pause from T - 1 s to 31 s fails again. Failing the call with `EIO` at 30 s would break the promise that a pause of the whole disk fails no call.

**Cost:** A network fault of 7 s evicts a node.

**Test:** `known_issues/stall_across_disk_pause.py`, `IsolationTest` and `DiskStallTest`.
