# The repair of a log silently gave an old file a deleted file's data

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After the loss of the entry of an append, the earlier content of the file was that of a temporary file. No line named it.

**Cause.** The inode kept the block that the append had replaced, and later entries had reused it. The rebuild of the bitmaps and slot
tables then destroyed the evidence.

**Fix.** Before it rebuilds them, the repair names every file and directory with a block that a bitmap or slot table has as free, or
that an orphan owns. It also gives the paths of both owners of a shared block. Stopping at the gap would not help, since the block is
overwritten already.

One case has no evidence: the lost entry was the last to change that table sector, and a transaction that never committed overwrote the
block.

**Cost.** One more read of the block bitmaps and slot tables, and of the directories if a path is needed. A repeated repair can name a
file whose new metadata the first one wrote.

**Test.** `RepairTest.NamesFilesWhoseBlocksAreMarkedFree` and the scenario `log_repair_corrupts_old_data`.
