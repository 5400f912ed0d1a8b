# A node that always had a slow request could not be upgraded

**Found by:** An independent tester, a model.

**Symptom:** `upgrade node` failed after 60 s with `a request has been running for 1265 ms`.

**Cause:** The drain had at most 1.2 s, and no attempt started beside an older request.

**Fix:** After 16 short attempts the limit doubles each time, up to 10 s, and that attempt ignores the age of the requests. The short attempts stay, so that a request which depends on a paused one costs 75 ms instead of 10 s. This code runs in the old daemon, so it does not help an upgrade from 1.3.0 or earlier.

**Cost:** A node with calls of seconds pauses for up to 10 s per attempt.

**Test:** `tests/scenarios/regressions/upgrade/upgrade_gives_up_on_slow_calls.py`.

**Still open:** the suspension of the disk commands keeps its limit of 1.2 s, so a node with one writer cannot be upgraded at a disk latency of 1.4 s. The expected
failure is `known_issues/upgrade/slow_disk_prevents_live_upgrade.py`.

**From 1.3.0:** the expected failure is `known_issues/upgrade/old_release_gives_up_on_slow_calls.py`.
