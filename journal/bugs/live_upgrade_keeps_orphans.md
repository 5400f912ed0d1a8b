# A removed directory stayed allocated after a live upgrade

**Found by:** A tester (a model), in long random runs with live upgrades.

**Symptom:** `rollfs orphans` showed directories that no process used for over 60 s.

**Cause:** Inferred, since it needs the lookup of an absent name near an upgrade, and pruning ends it. That name's dentry keeps the directory in the kernel, and the successor does not know the name.

**Fix:** If a removed directory from another daemon's table outlasts two checks, `OrphanMonitor` prunes all unused dentries, once for each such directory. That needs `CAP_SYS_ADMIN`.

**Cost:** By count: one set entry for each inherited directory. A working directory that is removed after an upgrade or a crash also causes that pruning, at most once in 30 s.

**Test:** `regressions/upgrade/live_upgrade_keeps_orphans.py` failed in 2 of 5 runs before, and in 0 of 34 after.
