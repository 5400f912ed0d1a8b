# A node that was evicted during a freeze stayed frozen after the thaw

**Found by:** An independent tester of backups, a model.

**Symptom:** After its rejoin, the node's changes waited for the rest of the freeze timeout, up to 600 s.

**Cause:** `Freezer::follow_coordinator` only started or extended a freeze.

**Fix:** It also ends the freeze if the coordinator is thawed, unless a freeze or thaw query has arrived meanwhile. A
node that rejoins as the coordinator, or gets no answer for 10 s, still waits for its timeout or for another `thaw`.

**Cost:** None: the query was already sent.

**Test:** `tests/scenarios/regressions/recovery/evicted_node_stays_frozen.py`.
