# RWF_APPEND to a registered file overwrote other appends

**Found by:** The reviewer of the size and append fixes, a model.

**Symptom:** About 290 of 600 records were lost.

**Cause:** A finished entry for another registered file contained the offset, and positioned entries had priority.

**Fix:** A submitted entry matches only if its buffer has the request's data. If matching entries disagree, the
caller counts as untraced.

**Cost:** By count: one copy of the data per inspection, and one read of it per candidate entry.

**Test:** `tests/scenarios/regressions/sizes/registered_file_append_overwrites.py`.
