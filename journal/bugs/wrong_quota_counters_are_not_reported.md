# `status` did not report falsified quota counters

**Found by:** A model that read the open faults.

**Symptom:** After damage to the quota table or a slot table, the usage was too low and the health was `ok`.

**Cause:** A damaged node of the table counts as empty, and was only logged when it was replaced.

**Fix:** Both kinds of damage add an entry to the damage list, which `quota check --repair` removes, and no scrub does.

That repair still cannot correct an account that keeps changing, and reports it as `busy`. An exact sum needs one instant of all inodes. The lock of the account stops only its growth,
so every removal and truncation of that owner would have to wait for a scan of the volume.

**Cost:** None without damage.

**Test:** `QuotaRepairTest.DamageOfTheTableIsListedUntilTheRepair`.
