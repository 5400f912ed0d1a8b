# The backup recipe thawed another job's freeze

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** If its `freeze` was refused, it took no snapshot, ended the other freeze and exited with 0.

**Cause.** It ran `thaw` unconditionally, and returned only that status.

**Fix.** The help and the manual thaw only after a successful `freeze`, and keep a failure of the snapshot. A failed `freeze` undoes itself.

**Cost.** None.

**Test.** The scenario `refused_freeze_thaws_other_backup`.
