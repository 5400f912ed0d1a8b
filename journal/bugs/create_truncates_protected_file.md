# A create that found a file truncated it before the check of fs.protected_regular

**Found by:** Suspected by an independent tester, a model.

**Symptom:** From reading, since both sysctls were 0: the `open` would fail with `EACCES`, but leave another user's file in a sticky directory empty.

**Cause:** The kernel applies that rule after the reply to CREATE. A FIFO was safe, because it gets `ESTALE`.

**Fix:** Such a file gets `ESTALE` too, and the kernel repeats the call with its own checks.

**Cost:** By count: three more requests in that race.

**Test:** `CreateRaceTest.KernelChecksStickyDirectoryBeforeTruncation`.
