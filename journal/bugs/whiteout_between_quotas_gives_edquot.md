# `RENAME_WHITEOUT` out of a tree at its inode limit gave `EDQUOT`

**Found by:** A model that tried to reproduce a report of such a rename that took 5 s.

**Symptom:** As in the title, although the whiteout only replaces the file that leaves.

**Cause:** The whiteout was reserved as growth of the source tree.

**Fix:** It inherits that part of the file's charge.

The 5 s were not reproduced. By reading, a refused whiteout can wait that long for the rename's own reservation in the target tree, if another call has recalled that account. Only a refusal for its user or group remains.

**Cost:** None.

**Test:** `regressions/space/whiteout_between_quotas_gives_edquot.py`.
