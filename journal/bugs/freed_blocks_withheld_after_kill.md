# A kill withheld 128 MiB of freed blocks

**Found by:** An independent tester, a model.

**Symptom:** The blocks of files that a node had removed seconds before its kill gave `ENOSPC` for an hour.

**Cause:** Freed blocks returned to the pool up to four claims, and a failure withholds the pool.

**Fix:** They return to it only up to 32 MiB, the size of one claim, which a failure withholds anyway. Listing all of
them as surplus would send every freed bucket block of the scratch load through the lock of its group, and would leave
the claim withheld all the same. So up to 32 MiB of just-freed blocks can still be unusable for the hour.

**Cost:** On volumes above about 64 GiB, more freed blocks pass through their groups.

**Test:** The scenario `freed_blocks_withheld_after_kill`.
