# A transient error on one path fenced a healthy node

**Found by** an independent tester of fencing, a model, by reading.

**Symptom.** With a mock, two lost commands while a path was registered gave `kErrorFenced`. The coordinator registers its paths again after each preemption.

**Cause.** Every error counted as a lost key, because it could leave the temporary key that proved two registrations separate.
The confirmation also sent a command with a timeout of 30 s on each silently dead path, while it held back the heartbeats. LOGICAL UNIT NOT SUPPORTED
passed for a device without reservations.

**Fix.** A registered path that confirms the key after the new path's conflict is the same proof, so there is no temporary key, and the outcome of
the registration no longer matters. Commands are repeated for 1 s. A query, with its timeout of 7 s, precedes the first command on each path, and later preemptions skip a path that
did not answer. That sense code counts as unreachable.

**Cost.** One query per path and confirmation, and two commands fewer per new path beyond the first. A fenced node with a dead path notices its fence 1 s later.

**Test.** `NewPathTest` and `ScsiPortTest.ClassifiesFailures`. They have not run against a target.
