# A write-protected mapping lost its stores silently

**Found by:** An independent tester, a model.

**Symptom:** A job stored, called `mprotect(PROT_READ)`, and exited with 0 after a crash of the daemon had lost the stores. So did
a job whose main thread had exited.

**Cause:** The daemon signaled only processes with `w` in `/proc/PID/maps`, which is the present protection, and which is empty
after the exit of the main thread.

**Fix:** A shared mapping counts as writable if its file was opened for writing, which the mode of its link in `map_files` shows.
`smaps` has that too, but walks all page tables. The mappings come from the first thread that has any.

**Cost:** A process that only loads from such a mapping, and has closed its descriptor, is now signaled for the lost stores of
another. Nothing shows whether it has stored. By count: one `lstat` per shared, read-only mapping in a scan.

**Test:** `regressions/mapping/protected_mapping_loses_stores_silently.py`.
