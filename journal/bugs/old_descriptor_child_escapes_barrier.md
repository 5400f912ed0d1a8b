# The child of a holder that had lost its lock could write

**Found by:** An independent tester of the fixes of permissions and names, a model.

**Symptom:** With a descriptor that release 1.1.1 had opened, a command that the holder ran after the rejoin overwrote
the new holder's data.

**Cause:** The child closed the descriptor without a FLUSH, and the [scan at the
loss](old_descriptor_escapes_barrier.md) had not seen it.

**Fix:** While such a description is open, the later descendants of a barred process are barred.

**Cost:** By count: one read in `/proc` per ancestor, once per process.

**Test:** `old_descriptor_child_escapes_barrier`.
