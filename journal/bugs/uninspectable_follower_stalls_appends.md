# Untraced users of a log stall its appends under protocol 1.1 (open)

**Found by:** The reviewer of the mapping fixes, a model.

**Symptom:** Remote appends stalled for 1 s each, for 13 of 20 s. A regression of
[old_protocol_short_copy](old_protocol_short_copy.md).

**Cause:** Kernel stacks show an append that holds the lock of the inode and waits for a page, whose READ waits for the
inflation or the refetch. Those wait for that lock as their only evidence that an untraced caller has used its reply,
until their timeout.

**Fix:** None. The pins of untraced `fstat` calls were removed, which leaves this wait. A shorter timeout would let a
late `lseek` return the inflated size.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/uninspectable_follower_stalls_appends.py`.
