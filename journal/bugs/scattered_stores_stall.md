# Scattered stores stalled another node's stat for 60 s

**Found by.** An independent tester, a model.

**Symptom.** Stores to 12,000 random pages of a sparse file took 64 to 70 s, and another node's `stat` 60 s.

**Cause.** `HoleReservation::count_reserved` used the `operator&` of Boost.ICL, which copies the whole
interval set, for each fault and write-back.

**Fix.** It calls `add_intersection`. The stores take 0.6 s and the `stat` 1.1 s (one run, at a load average
of 90).

**Cost.** None.

**Test.** `regressions/scattered_stores_stall.py`.
