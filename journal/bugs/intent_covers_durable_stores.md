# A write intent covered stores that were durable

**Found by:** An independent tester, a model.

**Symptom:** With `durability=close`, data that `munmap` or an unlock had confirmed gave `EIO` after later appends and a kill.

**Cause:** The end of the protected data stayed at the 0 of the creation, since only `close`, `fsync`, a new name and a move of the lock advanced it.

**Fix:** A pin and each store protect the data. No end is remembered while the file is pinned, or open on another node.

**Cost:** The first two writes after a use of the mapping commit (counted).

**Test:** `tests/scenarios/regressions/recovery/intent_covers_durable_stores.py`.
