# `quota set` does not end while several jobs rename directories (open)

**Found by:** A tester, a model, in a check of the fix for [one such job](quota_set_starved_by_renames.md).

**Symptom:** Eight jobs on two nodes each moved an empty directory within a tree 20 times per second. The first `quota set` of that tree had not ended after 20 s,
against 0.1 s without the jobs. It blocks every other change of a directory quota meanwhile.

**Cause:** By reading: each move stores an entry, and the assignment ends only if no entry is left at one commit. `assign_pending_directory()` removes the entries
of one root per commit, even of a finished one, and competes with the jobs for the lock of the limits.

**Attempts:** The earlier fix saves the walks, but not the commits. No further fix has been tried. A move between two directories that both have the new project would have to store no entry.

**Test:** `known_issues/stalls/quota_set_starved_by_several_jobs.py`, an expected failure.
