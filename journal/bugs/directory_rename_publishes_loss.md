# The rename of a directory published a file that had lost writes

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** A job renamed its staging directory after an eviction, and the frame in it had half of its bytes.

**Cause.** Only the renamed inode was checked.

**Fix.** The rename also fails if the table of names has a file with an unreported loss below it. A file that
the kernel has forgotten is not found, and a rename on another node (`--remote-rename`) still succeeds: that
needs a mark on the disk.

**Cost.** One walk up the names of each such file for each rename (counted).

**Test.** `regressions/directory_rename_publishes_loss.py`.
