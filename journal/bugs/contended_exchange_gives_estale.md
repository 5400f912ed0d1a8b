# A contended exchange of directories gives `ESTALE`

**Found by:** An independent tester, a model.

**Symptom:** `RENAME_EXCHANGE` of two directories that always exist fails while other nodes exchange them.

**Cause:** The kernel repeats a call only once.

**Fix:** None yet.

**Cost:** None.

**Test:** `known_issues/names/contended_exchange_gives_estale.py`.
