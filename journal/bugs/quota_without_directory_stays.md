# A quota without its top directory could not be deleted

**Found by:** A tester (a model).

**Symptom:** `quota list` showed `(project 2)` after damage to that directory, or after its removal while a file of it was open.

**Cause:** `quota delete` took only a path.

**Fix:** `quota delete --project ID`. If the directory exists, that is the same as its path. Otherwise it removes only the limit.

**Cost:** None.

**Test:** `regressions/space/quota_without_directory_stays.py`.
