# A delayed append hid a later write from `sendfile`

**Found by:** An independent tester, a model.

**Symptom:** An append had its reply, but its thread had yet to run. Another node overwrote the record and called `fsync`. A `sendfile` on the first node then
ended at the old size.

**Cause:** There were two. A watcher counted the size that the delayed thread had yet to store as cached. And a write server updated its own kernel only if its
batch had changed the size.

**Fix:** The watcher and `open` compare with the size that the kernel is known to have, and the server always updates its kernel. The first change alone was
tried twice, and the script still failed: the overwrite was usually forwarded to the appender's node.

**Cost:** One STORE notification if an update or an `open` finds a local extension whose end is not proven (counted).

**Test:** `regressions/sizes/delayed_extension_shortens_copy.py`.
