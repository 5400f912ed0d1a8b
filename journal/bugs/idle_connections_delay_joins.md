# Idle connections kept peers out

**Found by:** A model that read the open faults.

**Symptom:** While 4,096 connections without the secret waited for their timeout, a node dropped every new one.

**Cause:** The limit refused the newest connection.

**Fix:** It ends the oldest handshake instead. A host that opens 4,096 connections during each handshake of a peer still delays it: before the proof, nothing tells them apart.

**Cost:** None.

**Test:** `WireFormatTest.SilentConnectionsAboveLimitDoNotDelayAPeer`.
