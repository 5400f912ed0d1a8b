# SIGKILL does not end the wait of a caller outside the PID namespace

**Found by:** A reviewer of the source, a model. Another model reproduced it.

**Symptom:** A killed process exits only when the stall ends.

**Cause:** The kernel sends the same INTERRUPT for any signal, and such a request names no thread to inspect.

**Fix:** Open; nothing was built. `EINTR` for each INTERRUPT would fail the calls of programs that only handle
`SIGCHLD` or a timer, even with `SA_RESTART`, which is worse than the wait. Run the daemon in the PID
namespace of the host.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/untraced_caller_ignores_sigkill.py`.
