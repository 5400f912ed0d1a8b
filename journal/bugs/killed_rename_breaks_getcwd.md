# A killed rename of a directory broke `getcwd`

**Found by:** An independent tester, a model.

**Symptom:** `mv` waited for a paused node and was killed. A process in that directory got `ENOENT` from `getcwd`, also
after the fault.

**Cause:** A rename that may still take effect is answered with `EINTR`, after which the kernel unhashes both dentries.
Nothing looked them up again.

**Fix:** When the abandoned rename ends, `DirectoryMover` looks up the current paths of both directories. Until then,
`getcwd` still fails.

**Cost:** By count: one path lookup for each such directory.

**Test:** `regressions/names/killed_rename_breaks_getcwd.py`.
