# A restart of the adopter frees an open orphan

**Found by.** The model that fixed [daemon_crash_frees_open_orphan](daemon_crash_frees_open_orphan.md) noted it. Another model reproduced it.

**Symptom.** `pread` of an fsynced, unlinked file gave `ESTALE` after its daemon's restart, if the adopter was
upgraded, unmounted or crashed meanwhile.

**Cause.** An unmount or a live upgrade ends the grace period, and an orphan gets no second one.

**Fix.** Not reached. A full period for each adopter was tried, and [delayed the
reclaim](grace_period_delays_reclaim.md) beyond the promised 60 s.

**Cost.** None.

**Test.** `known_issues/adopter_restart_frees_open_orphan.py`.
