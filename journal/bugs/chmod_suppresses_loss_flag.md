# A chmod let other nodes publish a file with lost data

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** After a remote `chmod` before the rejoin, `rename` succeeded.

**Cause.** The first fix of [rejoin_omits_loss_flag](rejoin_omits_loss_flag.md) compared only the change time.

**Fix.** Both times must be later than the loss.

**Cost.** None.

**Test.** `regressions/chmod_suppresses_loss_flag.py`.
