# A preemption stayed on the path on which one had timed out

**Found by:** A reviewer (a model), by comparing the code with the kernel's source and the specifications. It has not been observed on a device.

**Symptom:** With one hung controller, every retry takes 30 s on the same path. If that path returns unregistered, its conflict is the result.

**Cause:** A workaround for LIO applied to every array, and only an answer on that path ended it.

**Fix:** Other arrays get the retry on another path, and a path with a timeout is tried last. On LIO, a conflict or any success ends the rule. It still applies to a path that the map has failed: a hung backing store causes both that and the deadlock.

**Cost:** LIO with a changed vendor prefix no longer gets the workaround.

**Test:** `MultipathPortTest.*TimedOut*`.
