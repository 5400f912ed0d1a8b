# A live upgrade repeated a finished replay

**Found by** an independent tester of membership, a model.

**Symptom.** The successor of a replayer closed the log of the slot's next member, which then lost fsynced data in a crash.

**Cause.** The successor restored a view that still assigned the replay, while the predecessor's report had already let the coordinator
reuse the slot.

**Fix.** No handover happens while the view assigns a replay to the node. The predecessor waits briefly and then refuses. The successor
refuses such a state too, which covers a predecessor of 1.1.1 or 1.2.0. Handing over the finished replays would not cover those.

**Cost.** `upgrade node` can fail during a recovery, and must then be repeated.

**Test.** The scenario `repeated_replay_loss`.
