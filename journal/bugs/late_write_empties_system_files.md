# A late write of record 0 lost all snapshots

**Found by:** An independent tester, a model.

**Symptom:** A node died during the first `snapshot create` of a volume. Its write of an empty record 0 landed after
another node's snapshot.

**Cause:** `replace_sector()` bypassed the log, so the replay did not redirect the sector. It also replaces group
headers, bitmaps, records and quota nodes.

**Fix:** `WriteAheadLog::overwrite_sector()` commits an entry that names the sector and then writes it home, and no
checkpoint passes the entry before that. The sector stays out of `load_sector()` meanwhile, since a replay leaves its
damaged home alone and so could not apply a later update.

**Cost:** One commit per replaced sector (counted).

**Test:** The scenario `late_write_empties_system_files`.
