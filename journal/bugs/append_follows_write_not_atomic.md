# A large append was not atomic if it followed another write

**Found by:** An independent tester, a model. The model that fixed it found the second trigger.

**Symptom:** Another node saw parts of a `writev` of 128 buffers after a small append. After one append of over 5 s from an aligned buffer, it saw parts of every following large append.

**Cause:** An append has no offset that identifies its first request, and the daemon [keeps the lock](large_write_is_not_atomic.md) only from a first one. It took any request for a later part
if the previous WRITE could have been full. That bound allowed two partial pages for each buffer of the call. And the end of a call without a lock is unknown, so the next call had none either.

**Fix:** A request also starts its call if its offset is the position of the descriptor, if the previous WRITE came from another thread, or if the exact request sizes of the call's buffers exclude that WRITE.

One thread can still be misread after a call whose end is unknown, if it appends with `pwrite` or alternates between descriptors.

**Cost:** One pass over the buffers, only in the ambiguous case. Requests under 512 KiB store one more integer.

**Test:** `vectored_append_after_small_write_is_not_atomic.py` and `slow_append_splits_later_appends.py` in `tests/scenarios/regressions/sizes`.
