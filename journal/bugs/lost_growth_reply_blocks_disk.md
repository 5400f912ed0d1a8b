# A local cluster could not restart its disk after a failed `grow-disk`

**Found by** a tester, a model.

**Symptom.** The last `cluster fsck` of a fault run failed.

**Cause.** From reading: the server can execute a growth whose client has failed. The cluster then starts the next server with the old size, which the image refuses.

**Fix.** It passes the size in the image's header if that is larger.

**Cost.** None.

**Test.** `tests/scenarios/regressions/damage/lost_growth_reply_blocks_disk.py`.
