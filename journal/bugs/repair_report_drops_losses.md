# The report of a repair omitted lost files

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** 1,000 of 101,000 lost files were in no line.

**Cause.** The report kept the first 100,000 actions.

**Fix.** The limit is deleted.

**Cost.** About 100 bytes of memory per line.

**Test.** The scenario `repair_report_drops_losses`.
