# `execve` gave `EIO` beside a writer

**Found by:** An independent tester of the late corrections, a model.

**Symptom:** Up to 11% of the calls failed while a local and a remote process kept rewriting the program.

**Cause:** A regression of the [check of running programs](fenced_program_overwritten.md), which recorded the layout
from before its read of the first MiB.

**Fix:** It reads the layout again, and a change gives `ETXTBSY`.

**Cost:** By count: one more cached read of the extents at the first `execve`.

**Test:** `exec_beside_writer_eio`.
