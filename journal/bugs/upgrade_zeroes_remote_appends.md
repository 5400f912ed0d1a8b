# A live upgrade zeroed another node's records

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** On a log with a mapped header that another node kept truncating, 15 to 22 rounds lost fsynced records in
about 60 upgrades.

**Cause:** The drain ended the pin of a reply that lowers the size, although its thread waited for a page READ. The
successor answered that READ with newer data, which the thread then zeroed.

**Fix:** The drain keeps the pins, and starts the page READs of their files.

The successor has no guard: only the reply unlocks the page, and an error would raise `SIGBUS`. Releases before 1.2.1
have no pins, so they can zero such records at any time, also at their upgrade. From reading alone, a crash still ends a pin early.

**Cost:** The drain waits for those READs. Not measured.

**Test:** `tests/scenarios/regressions/upgrade/upgrade_zeroes_remote_appends.py`.
