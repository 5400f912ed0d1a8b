# A contended exchange of directories gives `ESTALE`

**Found by:** An independent tester, a model.

**Symptom:** `RENAME_EXCHANGE` of two directories that always exist fails while other nodes exchange them.

**Cause:** The kernel repeats a call only once. Each of four traced failures followed a stall of 1.03 s in one RENAME. In two, the freeze of another local
thread's retry expired during that stall. In the other two, a LOOKUP had waited for it on another node, whose retry then came before the kernel had followed the moves.
The duration is that of a name's timeout, which `NameRevoker` sleeps through if the table has lost the name.

**Fix:** None for single failures. The retry already keeps the parents frozen, and [a longer freeze](directory_exchange_estale.md) stalled other calls. A build without that sleep, which would allow
outdated names, still failed 5 of 4,065 calls in four traced runs, against 6 of 1,403. So remembering the lost name would only reduce the rate.

**Bursts** are fixed. In 3 of 12 runs of that build, and 1 of 4 of unchanged ones, every call of one node failed for a while, up to 1,500 in all. In a trace, a revalidation had
given the table the new name while the directory had no pin, so no move started, and a `rename` cannot move the dentry itself. Its lookup now starts that move.
None of 24 runs has had a burst since. No test forces that order; `contended_renames` fails if a burst occurs in it.

**Cost:** None.

**Test:** `known_issues/names/contended_exchange_gives_estale.py`.
