# A node of 1.1.1 wrote during a freeze

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** It mounted, created a directory and unmounted, and `thaw` succeeded.

**Cause.** Only the joining node enforced the freeze. By reading, a new node also stayed thawed if its one query of the coordinator failed.

**Fix.** A frozen coordinator answers the join of release 1.1 with `EBUSY`, which that release retries. Release 1.2.0 admits it, so each frozen
node also looks for such a member every 20 ms, and then fails the next `thaw`. A joining node repeats its query for 10 s.

**Cost.** The mount of a 1.1.1 node waits for the thaw, and fails after 120 s. A node that cannot reach its coordinator serves up to 7 s later.

**Test.** The scenarios `release_node_ignores_freeze` and `release_coordinator_breaks_freeze`. The repeated query has no test.
