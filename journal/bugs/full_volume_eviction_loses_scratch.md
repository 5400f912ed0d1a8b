# A cache eviction on a full volume destroyed open scratch files

**Found by.** An independent tester, a model.

**Symptom.** `rollfs tune -o cache_size=1M` made a healthy node rejoin, and 71 of 720 scratch files became unreadable.

**Cause.** Dirty data reserved no extent nodes. Its write-back took them from the reserve until that failed, and a
failed downconversion ends the incarnation.

**Fix.** The reservation of dirty data includes an upper bound of its nodes. A removal or a write-back also waits for up
to 30 s while other operations hold blocks of the reserve, as an overwrite did already.

**Cost.** A scratch file of over 18 blocks sets aside one more block, and one per 64. `statfs` counts them as free.

**Test.** `tests/scenarios/regressions/space/full_volume_eviction_loses_scratch.py`.
