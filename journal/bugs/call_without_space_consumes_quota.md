# A call that failed with `ENOSPC` gave other calls `EDQUOT`

**Found by:** The developer (a model) of the quota fixes, by reading. Another model reproduced it.

**Symptom:** Beside jobs that kept trying to preallocate more than the volume had, 99 of 100 small allocations in their tree gave `EDQUOT`.

**Cause:** A call reserves its quota before it looks for space, and a recall counted that reservation as usage.

**Fix:** Before a refusal, each node waits for its calls that have a reservation of a recalled account. No new one starts meanwhile. Such a call can need a lock of the refused one, so the wait ends after 5 s; with 2 s, the first wait for reclaimed space outlasted it. A longer wait for space, as during a recovery, can therefore still give a false `EDQUOT`.

**Cost:** A refusal can take 5 s longer. Each reservation adds two additions per account.

**Test:** `regressions/space/call_without_space_consumes_quota.py`.
