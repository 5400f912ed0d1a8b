# A command printed a JSON error if its daemon ended

**Found by:** An independent tester, a model.

**Symptom:** `invalid response of the daemon: [json.exception.parse_error.101] ...`

**Cause:** The client parsed an empty or truncated response.

**Fix:** It reports the end of the daemon, and that the outcome is unknown.

**Cost:** None.

**Test:** `tests/scenarios/regressions/upgrade/daemon_exit_prints_json_error.py`, and `ControlSocketTest.ReportsTheEndOfTheDaemonAtEachByteOfItsResponse`
for the truncated response, which the first fix had missed.
