# A program in an unlinked file got `SIGBUS` after a write-back

**Found by:** A tester model.

**Symptom:** A program is written to an unlinked file and executed. After an `fsync` of the unchanged file, its next page
fault raises `SIGBUS`. That takes one node and no fault, and breaks ORP-1.

**Cause:** `compute_content_version` (`src/fs/inode/content_version.cpp`) hashes the extents, but the data of a private orphan
stays dirty in the cache without any. `FileData::write_back` allocates them, and `ProgramGuard::check_content`
(`src/fuse/mapping/program_guard.cpp`) takes the new hash for an overwrite. By the source, a downconversion, `SEEK_DATA` and a
shortage of space also cause that write-back.

**Fix:** Before its first hash of a program, `ProgramGuard` causes that write-back with a seek.

**Cost:** The first execution of such a file writes its data to the disk (counted).

**Test:** `regressions/unlinked_program_gets_sigbus.py`.
