# A contended exchange of directories in one parent gives `ESTALE`

**Found by:** A run of all scenarios.

**Symptom:** `contended_renames` failed once in a full run. In six runs of 60 s on saturated CPUs, 1.3.0 and this release each
gave 6 such errors in about 18,500 exchanges. At that rate, one run of that scenario in 20 fails.

**Cause:** Not traced. The failing run also had a call of 1.2 s, as in the [traced failures between two parents](contended_exchange_gives_estale.md).

**Fix:** None yet. The assertion that no call gives `ESTALE` has moved to an expected failure, which runs 30 times as long.
`contended_renames` still checks the final state, and accepts at most 2 such errors in this one case.

**Cost:** None.

**Test:** `known_issues/names/exchange_in_one_parent_gives_estale.py`.
