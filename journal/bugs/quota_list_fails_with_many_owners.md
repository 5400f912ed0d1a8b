# `quota list --all` failed with 32,000 owners

**Found by:** A reviewer (a model).

**Symptom:** `the response exceeds 4194304 bytes`.

**Cause:** The client applied the limit of a request to the response.

**Fix:** A response may have 1 GiB, which covers `quota check` too. Paging was rejected: each page would read the whole table, and the pages would show different moments.

**Cost:** None.

**Test:** `regressions/space/quota_list_fails_with_many_owners.py`.
