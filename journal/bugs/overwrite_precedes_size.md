# An overwrite returned before the watchers had the size that covers it

**Found by:** An independent tester, a model.

**Symptom:** A short `sendfile` or `SIGBUS` for a write that had returned.

**Cause:** A write below the size published nothing, although the call that had extended the file was still waiting
for the watchers.

**Fix:** A change publishes an unchanged size too, unless all watchers have acknowledged it to this node.

**Cost:** By count: one commit and one round to the watchers for the first overwrite after an `open` or another
node's change of the size.

**Test:** `OpenFileTest.OverwriteOfAnUnpublishedExtensionPublishesTheSize`.
`SendsNothingForAFileThatOtherNodesOnlyReferenceOrHaveClosed` now expects one request for five overwrites, instead
of none for one.
