# A running program got the pages of the file that overwrote it

**Found by:** An independent tester, a model.

**Symptom:** After a pause of its node, a program printed the other executable's constant.

**Cause:** An eviction ends the execution lock, and protocol 1.1 has none.

**Fix:** `ProgramGuard` fails the page READs of a running program if the size or the block numbers of its file have
changed, or
[its first MiB](touched_program_gets_sigbus.md). The times alone would end programs at a `touch`. The state survives a
live upgrade and a crash.

Open: `ETXTBSY` stays local under protocol 1.1, whose released writers take no lock for an `open` and ask nobody. Some
overwrites [are missed](reused_blocks_hide_overwrite.md).

**Cost:** By count: one checksum of the extents per `execve` and per page READ of a program. An `execve` commits the
unwritten data of its file.

**Test:** `fenced_program_overwritten.py` and `old_protocol_program_overwritten.py` in `tests/scenarios/regressions`.
