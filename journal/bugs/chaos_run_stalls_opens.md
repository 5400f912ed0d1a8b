# Healthy nodes stall in `open` in the chaos run

**Found by:** `SEED=4108 DURATION_S=600 scripts/chaos-run.sh`, with 64 nodes on 32 cores.

**Symptom:** With 1.2.0, 36 page faults and opens took 30 to 65 s. With `a7d6a49`, 14 opens of the history's mapped and
locked files took 39 to 55 s, on nodes 43 to 59. All began 5 to 10 s before the first fault. The 23 rounds of faults
gave no other failure in 3.3 million recorded calls. The farm reached a third of its rate. A tester, a profiler and one
build ran beside it.

**Cause:** Not traced. The CPUs were saturated. In a profile taken seven minutes later, the scans for futex waiters took
20% of them, and the polls of dropped pages 7%.

The stalls fall within the start of the history's 1,200 threads. In a run of the history alone, many of them then waited for the
`mmap_lock` of their own process, which may be the cause.

**Fix:** Those scans are now limited. One repetition with `45e2026` on an otherwise idle machine passed: 30 rounds, 3.4 million recorded calls,
and at most 25.3 s on the nodes without an outage. The farm reached two thirds of its rate. Both the code and the other load differed, so the bug stays open.

**Cost:** None.

**Test:** That command. It takes 13 minutes and the whole machine, so CI has no expected failure for it.
