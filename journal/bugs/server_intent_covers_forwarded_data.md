# The intent of a write server covered the writes of other nodes

**Found by:** An independent tester, a model.

**Symptom:** With `durability=close`, records that another node had appended and closed gave `EIO` after the server had appended more and was killed.

**Cause:** Neither a forwarded write nor the `close` of its sender moves the lock, so nothing protected the data.

**Fix:** A forwarded write protects the data, and so does each local change while another node has the file open. That covers forwarded reads too.

**Cost:** None: those writes were never deferred.

**Test:** `tests/scenarios/regressions/recovery/server_intent_covers_forwarded_data.py`.
