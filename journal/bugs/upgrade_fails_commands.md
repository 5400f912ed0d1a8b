# Commands failed during a live upgrade

**Found by:** A tester (a model) saw it once. The [audit](../handover-audit.md) repeated it in 34 of 40 upgrades.

**Symptom:** `quota get`, `snapshot list`, `scrub status` and `grow` gave `node is joining or leaving`.

**Cause:** The successor accepted the clients that had connected during the pause before its node had continued.

**Fix:** Those commands wait until it has. A command that runs for over 1 s on the old daemon still ends with an error that says so.

**Cost:** None.

**Test:** `regressions/upgrade/upgrade_fails_commands.py`.
