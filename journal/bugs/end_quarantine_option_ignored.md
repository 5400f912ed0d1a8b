# `-o end_quarantine` did nothing after a clean shutdown

**Found by:** An independent tester, a model.

**Symptom:** The documented mount succeeded, and the withheld ranges remained.

**Cause:** Only the replays of a cold start passed the option on.

**Fix:** A cold start with that option ends a remaining quarantine, also without a replay.

**Cost:** None.

**Test:** The scenario `end_quarantine_option_ignored`.
