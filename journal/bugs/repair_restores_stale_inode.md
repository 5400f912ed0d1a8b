# A repair replaced a damaged inode with an old version

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A file had its old size and the data of a deleted file, and the report did not name it.

**Cause.** The repair salvaged the whole ring of every open log, and wrote any logged version over a damaged sector. Another node's
later version was unknown to it.

**Fix.** An intact log is replayed as a node would. A damaged one is salvaged from its tail on. Neither replaces a damaged sector, so
the file is reported as lost.

A sector whose envelope is destroyed has [its own fix](replay_restores_stale_sector.md).

**Cost.** A damaged inode is lost even if a log has its current version.

**Test.** The scenario `repair_restores_stale_inode`.
