# A contended exchange of directories gives `ESTALE`

**Found by:** The model that fixed [directory_rename_estale](directory_rename_estale.md).

**Symptom:** 2 of about 1,000 calls failed, with two threads on each of three nodes.

**Cause:** Traces showed two causes. The retry froze only the parent of the first other name, often a
temporary one beside the target, so the RENAME dropped that freeze. And the freeze expired after 1 s during a
stall just over that long, probably the wait of `NameRevoker` for a name that the table has lost.

**Fix:** The retry freezes the parents of all other names, of the previous lookup and of the pin. **Still
open**, at about 1 call in 3,000. Keeping the freeze for 3 s left 2 errors in about 16,000 calls, but a call
in `directory_moves_stall_node.py` then took 9 s, so that was removed.

**Cost:** A retry can exclude renames of directories in up to three further parents.

**Test:** `known_issues/directory_exchange_estale.py`.
