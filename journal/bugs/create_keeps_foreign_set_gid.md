# A user created a set-group-ID program of a foreign group

**Found by:** An independent tester of clients and applications, a model.

**Symptom:** During a remote `chmod g+s` of the directory, a new file got its group and kept mode 02755.

**Cause:** The kernel decided by the former mode of the directory that the bit may stay.

**Fix:** The [check under the index lock](directory_changes_after_chmod.md) strips it, as does that of `O_TMPFILE`.

**Cost:** That of the same fix.

**Test:** `tests/scenarios/regressions/permissions/create_keeps_foreign_set_gid.py`.
