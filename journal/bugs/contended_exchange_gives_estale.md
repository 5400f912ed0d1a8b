# A contended exchange of directories gives `ESTALE`

**Found by:** An independent tester, a model.

**Symptom:** `RENAME_EXCHANGE` of two directories that always exist fails while other nodes exchange them.

**Cause:** The kernel repeats a call only once. Each of four traced failures followed a stall of 1.03 s in one RENAME. In two, the freeze of another local
thread's retry expired during that stall. In the other two, a LOOKUP had waited for it on another node, whose retry then came before the kernel had followed the moves.
The duration is that of a name's timeout, which `NameRevoker` sleeps through if the table has lost the name.

**Fix:** None. The retry already keeps the parents frozen, and [a longer freeze](directory_exchange_estale.md) stalled other calls. A build without that sleep, which would allow
outdated names, still failed 5 of 4,065 calls in four traced runs, against 6 of 1,403. So remembering the lost name would only reduce the rate.

In two untraced runs of that build, and in one of an unchanged build, 36% to 62% of the calls failed. That state was not traced.

**Cost:** None.

**Test:** `known_issues/names/contended_exchange_gives_estale.py`.
