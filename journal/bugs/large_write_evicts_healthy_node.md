# One long write evicted its node, and failed a freeze

**Found by:** a tester (a model), in the fix of [split calls](large_write_is_not_atomic.md). No release has the bug.

**Symptom:** A `write` that took over 14 s beside a remote `stat` got its node evicted as stuck. One of over 30 s failed `freeze`, and one of over 60 s
`upgrade node` and `snapshot create`. A long `read` beside a remote write evicted its node too.

**Cause:** Each part restarted the timeout of the retained lock, so the hold time had no bound.

**Fix:** A call that has kept its lock for 5 s releases it after the current part.

**Cost:** Other callers can see a part of such a call, as in 1.3.0, and append inside it (the expected failure `slow_append_is_interleaved`). Keeping the lock would stall them for as long as a caller likes.
Reserving the whole range first would show zeros to readers, and leave them after a crash. A short count at 5 s would fail the programs that expect a whole `write`, and the others would append the rest after the foreign data too.
A lock that only appends take would need a new protocol version, and their wait would still exceed 30 s.

**Test:** `regressions/sizes/large_write_evicts_healthy_node.py` and `large_write_fails_freeze.py`.
