# A return to 1.1.1 erased the close error of lost stores

**Found by.** An independent tester of the operator's tools, a model.

**Symptom.** Another descriptor had reported a loss of stores. After a live return to 1.1.1, the writer's
`close` succeeded.

**Cause.** Handover format 1 omits the optional list of the files with lost stores.

**Fix.** That return is refused while such a file is open.

**Cost.** It is refused even if every open descriptor has had its error.

**Test.** `regressions/downgrade_hides_lost_stores.py`.
