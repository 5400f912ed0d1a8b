# `quota check --repair` took minutes without a free inode

**Found by:** A tester (a model).

**Symptom:** It ran for over 150 s with 2,000 accounts.

**Cause:** The correction of each account with a limit collected the usage from all nodes, and each collection retried all accounts that the table could not store.

**Fix:** 64 corrections run at once and share their collections. With 2,000 accounts, 50 limits and no free inode, it takes 1.3 s instead of 15.9 s (one run each, on a loaded machine).

**Cost:** The calls of up to 64 accounts wait at once, instead of one.

**Test:** `QuotaRepairTest`.
