# A POSIX lock stayed after a `close` that raced with `F_SETLK`

**Found by:** An independent tester, a model.

**Symptom:** Once in 4,000 to 9,000 attempts, a lock of a closed descriptor excluded another node.

**Cause:** The FLUSH overtook the lock request. The kernel then returned `EBADF`, but sent no unlock. The daemon checked
the descriptor only for a FLUSH during the call.

**Fix:** It also checks it if the description has had any earlier FLUSH. A record for each lock owner would be more
exact, but would grow with each child that inherits the descriptor. The lock still stays for an uninspectable caller, or
if the number refers to another description of the same file by then.

**Cost:** By count: one insertion into a set for each `close`, and four reads of `/proc` for each `F_SETLK` on a
description that has had one.

**Test:** `regressions/locks/posix_lock_stays_after_close_race.py`.
