# Concurrent scratch writes overflowed the slot table

**Found by.** An independent tester, a model.

**Symptom.** With 80,000 single free blocks, 400 scratch writers aborted the daemon in `SlotTable::take_empty_position`.

**Cause.** Each write refilled the pool and kept its reservation while it waited for room in the table. Reserved
fragments cannot be returned, so each waiter added up to 280 entries.

**Fix.** Once reservations can occupy more than 2,048 entries, only four waiters keep theirs. The others wait for their
admission first. Making all of them wait was rejected: the return of the pool could then undo every refill.

**Cost.** None below that limit. Above it, a write can refill more than once.

**Test.** `tests/scenarios/regressions/space/slot_table_overflow_crash.py`.
