# SIGKILL does not end the wait of a caller outside the PID namespace

**Found by:** A reviewer of the source, a model. Another model reproduced it.

**Symptom:** A killed process exits only when the stall ends.

**Cause:** The kernel sends the same INTERRUPT for any signal, and such a request names no thread to inspect.

**Fix:** Open. In Linux 6.12, `fuse_get_req` sends the thread identifier 0, and `request_wait_answer` queues one
INTERRUPT, which names only the request. A fatal signal then moves the thread from a killable to an uninterruptible
wait without a message, and `fuse_resend` does not wake it. The daemon therefore sees the same bytes for `SIGKILL`
and for a handled signal, and only a reply ends the wait:

| Reply | Effect on a caller that is not killed |
|---|---|
| `ERESTARTSYS` | None: `fuse_dev_do_write` rejects it |
| `EINTR` | Its call fails, even with `SA_RESTART`, for a mere `SIGCHLD` |
| `ESTALE` | The kernel repeats only calls with a path, once, and the daemon cannot recognize that repetition. It also detaches the mounts below a name |

The wait is the lesser fault. Run the daemon in the PID namespace of the host.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/uninspectable_caller_ignores_sigkill.py`.
