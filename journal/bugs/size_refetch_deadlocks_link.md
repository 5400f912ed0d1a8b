# A refetch deadlocked with a remote link

**Found by:** The reviewer of the mapping fixes, a model.

**Symptom:** Two nodes hung for good under protocol 1.1. A regression of
[old_protocol_short_copy](old_protocol_short_copy.md).

**Cause:** A page READ pinned the inode lock while its refetch opened the root, whose lock the other node held while it
waited for the inode.

**Fix:** That pin ends after 20 ms. The probe of the cached size uses the descriptor of the refetch, so it needs no
directory.

**Cost:** The remote call can wait 20 ms. A discarded refetch is repeated once at once.

**Test:** `tests/scenarios/regressions/sizes/size_refetch_deadlocks_link.py`.
