# Writers at two limits stalled each other for 5 to 10 s

**Found by** a tester, a model. It was a regression of [an unreleased fix](call_without_space_consumes_quota.md), e266cef6.

**Symptom.** Six writers on three nodes, at both a user limit and a directory limit, all stalled at once.

**Cause.** After eight waits, a call kept its reservation of one account while it waited for the lock of the other. The collection of a refused call, which held that lock, waited for the reservation until its timeout.

**Fix.** After eight waits, the call takes its accounts in the order of their keys, and keeps the lock of each with its reservation. No other call can then recall an incomplete reservation.
Merely not waiting for such a reservation was rejected: it would count as usage, and give a false `EDQUOT`.

**Cost.** While such a call waits for its later accounts, the calls that need to recall an earlier one wait too.

**Test.** `tests/scenarios/regressions/space/refused_writers_stall_each_other.py`.
