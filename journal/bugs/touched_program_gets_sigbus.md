# A touch after a rejoin ended a running program

**Found by:** The reviewer of the mapping fixes, a model.

**Symptom:** `SIGBUS`, and `EIO` from `execve`. A regression of
[fenced_program_overwritten](fenced_program_overwritten.md).

**Cause:** After a rejoin, a new modification time counted as a change. A refused `execve` beside a local writer also
recorded a layout.

**Fix:** A new time only makes the daemon compare a checksum of the first MiB. Nothing is recorded while the file has a
local writer.

**Cost:** By count: the first `execve` of a file that is not running reads up to 1 MiB.

**Test:** `tests/scenarios/regressions/mapping/touched_program_gets_sigbus.py`.
