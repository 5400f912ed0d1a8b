# One kill in a conversion used up the spare space

**Found by:** An independent tester, a model.

**Symptom:** On a converted volume of 1 GiB with sectors of 4 KiB, the log of the converting node named more sectors
than the 3 MiB of spare space hold. Its replay waited for an hour.

**Cause:** As in [kills_exhaust_redirections](kills_exhaust_redirections.md).

**Fix:** The budget of the log also counts the free bytes of the spare space.

**Cost:** On that volume, a checkpoint after about 90 sectors (calculated).

**Test:** The scenario `kill_in_conversion_exhausts_spare`.
