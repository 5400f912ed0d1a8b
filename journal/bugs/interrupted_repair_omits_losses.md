# An interrupted repair zeroed data, and no run named the file

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A file with a damaged extent node read as zeros after two repairs, neither of which printed its name.

**Cause.** The report was printed only after a successful end.

**Fix.** Each line is printed and flushed before its write, with `--json` to standard error. If that fails, the repair stops. Control
characters are escaped, so a name cannot split or forge a line.

**Cost.** One system call per line.

**Test.** `RepairInterruptionTest.NamesEveryChangedFile`, `RepairTest.ChangesNoFileThatItCannotReport` and the scenario
`interrupted_repair_omits_losses`.
