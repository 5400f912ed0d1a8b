# A read into a mapping lost data beside streams

**Found by.** An independent tester, a model.

**Symptom.** About one `pread` in 1,000 into a shared mapping left stale bytes, while other processes streamed
a file and another node called `stat`.

**Cause.** Worker threads copied READ replies after the check for dropped pages, and reader threads could copy
a write-back that the event loop had not yet seen.

**Fix.** `ReadReplySender` and `ReaderThreads` are deleted. The event loop reads and answers every request.

**Cost.** Parallel streams on one node share one thread for their copies (not measured).

**Test.** `regressions/read_into_mapping_beside_streams.py`.
`StreamTest.ThreadsCopyTheDataAndEndWithTheStream` asserted the threads; `ConcurrentStreamsKeepTheirData`
keeps its load and its check of the data.
