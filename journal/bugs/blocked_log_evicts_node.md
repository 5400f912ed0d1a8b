# A stalled log reader got a healthy node evicted

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** With a full pipe as its standard error, the daemon stopped at its next message, and was evicted after 5 s.

**Cause:** The event loop wrote the log itself.

**Fix:** The daemon logs through spdlog's queue of 1,024 messages, which drops the oldest. A caller waits up to 20 ms
for an idle writer, so that the message before an abort is written. The supervisor has [its own fix](blocked_log_keeps_stale_pages.md).

**Cost:** One thread, and one switch of threads per message.

**Test:** `blocked_log_evicts_node`.
