# Truncations stall the appends of O_RDWR descriptors

**Found by:** The reviewer of the late fixes, a model.

**Symptom:** With appenders on two nodes and a truncation every 100 ms on a third, each process stalled for 1 to 3 s,
8 to 11 times in 12 s. Mostly a regression of [truncation_starves_page_reads](truncation_starves_page_reads.md).

**Cause:** Each append beyond the real size started a SETATTR. Where that waited was not traced.

**Fix:** Partial. Only a page READ whose refetch has failed starts the SETATTR. Three runs had 0, 0 and 2 stalls of
up to 1.14 s. Their cause is unknown, and 1.2.0 has none.

**Cost:** By count: such a READ waits for one more refetch.

**Test:** `tests/scenarios/known_issues/truncation_stalls_appends.py`, which allows two stalls.
