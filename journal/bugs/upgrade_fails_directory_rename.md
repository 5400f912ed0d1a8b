# A live upgrade or a freeze made a contended rename fail

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** 2 to 9 renames gave `ESTALE` in about 110 upgrades, and 2 in 10 freezes.

**Cause:** The kernel repeats a call once. The suspension ended the record of that retry with its locks, and
under a freeze they expired while the RENAME waited. From reading: the successor also lacked `ResolvedNames`,
so a rename whose source the table had lost could return 0 without an effect.

**Fix:** Both drains wait up to 1 s for unfinished retries, and start requests on directories meanwhile. On a
frozen node, the LOOKUP that would begin the retry of a directory waits for the thaw. The optional section
`fuse.resolved_names` carries the names. There was no error in 110 upgrades. One remained in 142 freezes; it
did not repeat under a trace.

**Cost:** An attempt to upgrade can reach its drain limit because of a retry, and is then repeated.

**Test:** `regressions/upgrade_fails_directory_rename.py`, `ResolvedNamesTest`. The freezes were run with a
variant of that script, which is not kept.

**A second cause:** On saturated CPUs, 1 of 56 runs still gave one `ESTALE`. A trace showed that the record of the retry
expired after 1 s, before the repeated RENAME had ended. Its `ENOENT` then counted as that of a first attempt, and became
`ESTALE`. A change now notes at its start whether it is a retry (`RetryTimeoutTest`). A caller that needs over 1 s to send
the repeated request can still get that error.
