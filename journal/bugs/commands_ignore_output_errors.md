# Commands succeeded although their output was lost

**Found by** a tester, a model.

**Symptom.** `usage` and `snapshot list` exited with 0 with their output on `/dev/full`.

**Cause.** The C library wrote the buffer only at the exit, and ignored the error.

**Fix.** `main` flushes and checks standard output after every command that has succeeded.

**Cost.** None.

**Test.** `tests/scenarios/regressions/backup/commands_ignore_output_errors.py`.
