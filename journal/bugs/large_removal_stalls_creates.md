# A removal of many TiB stalled the creates of its node

**Found by.** An independent tester, a model.

**Symptom.** After the removal of 16 TiB, a create waited for 42 to 52 s.

**Cause.** `balance_pools` held `refill_mutex_` while it returned the whole surplus to the groups. So did
`limit_fragments`.

**Fix.** Both release the mutex after each batch of about 16 GiB at most, and only one removal at a time queues for it.
A recall and an unmount still return the whole pool.

**Cost.** The pool can keep up to four batches instead of two after a removal. Measured: the slowest of about 2,400
creates took under 0.05 s in each of three runs.

**Test.** `tests/scenarios/regressions/space/large_removal_stalls_creates.py`.
