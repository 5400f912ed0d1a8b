# Slow links prevent snapshots

**Found by:** An independent tester, a model.

**Symptom:** With round trips of 250 ms, `snapshot create` fails after 9 attempts.

**Cause:** Each member holds its changes for a fixed 500 ms.

**Fix:** If the two steps before the hold show slow links, the creator repeats the Hold request every 100 ms, and each one extends the hold. One that finds the hold expired fails, so a last one
after all members have entered the epoch replaces the creator's own timing as the proof. No message changes. Release 1.3.0 refuses a repeated step, so beside it such an attempt fails as before.

A longer fixed hold was rejected: each member that stops answering would stall all changes for that long, on fast links too.

**Cost:** None on fast links. On slow ones, changes wait for three round trips, and after a failure for up to 10.5 s.

**Test:** `regressions/backup/slow_links_prevent_snapshots.py`, and `SnapshotCreationTest.RenewsTheHoldsOnSlowLinks` and `.RetriesAfterAGapBetweenRenewals`.

**Further tests:** `regressions/backup/very_slow_links_prevent_snapshots.py` has round trips of 400 ms. One run with 800 ms passed too.
`known_issues/upgrade/old_member_prevents_snapshots_on_slow_links.py` is the expected failure beside 1.3.0.
