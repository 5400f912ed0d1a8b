# Replay accepted the old content of a block as the new one

**Found by** an independent tester of file data, a model.

**Symptom.** After a power loss during an overwrite, a page that ends in its own CRC32C had a version older than the fsynced one.

**Cause.** A commit wrote its log entry and its blocks concurrently, and replay decided by CRC32C whether the blocks had arrived. All
pages that end in their own CRC32C have the same CRC32C.

**Fix.** The blocks are durable before the entry is written, and the entry lists no block ranges. The checksum worker is deleted. Older
releases replay such a log correctly, so a node is protected as soon as it is upgraded. The log of an older release still has only its
checksums. Rejected without building them: a seed, which does not help a linear code, and a keyed hash, which needs a new protocol and
protects nothing before the finalize.

**Cost.** A commit with data takes two disk round trips instead of one. Scratch files that stay in the cache take none.

**Test.** `PowerLossTest`, whose blocks now end in their own checksum, and the scenario `replay_accepts_stale_block`. Two assertions on
probes of the deleted mechanisms went with them, in `PowerLossTest` and `BulkWriteTest`. `ReplayTest` keeps covering the older entries.
