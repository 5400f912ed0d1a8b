# A refused rollback suspended the exchange of sizes

**Found by:** An independent tester, a model.

**Symptom:** About 70 short copies in 10 refusals.

**Cause:** Each node released its watch locks and stopped sending sizes when it was asked for its vote.

**Fix:** Watches follow the active version. After its vote, a sender waits for the next view, and sends if 1.2 is
still active. Running the refusing checks first would not have covered another node's refusal.

**Cost:** A change of a watched size waits for the vote. The watch locks are released just after the switch instead
of just before it.

**Test:** `tests/scenarios/regressions/upgrade/refused_rollback_shortens_copies.py`.
