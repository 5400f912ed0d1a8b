# A path through a moved directory gives `ESTALE`

**Found by:** An independent tester, a model.

**Symptom:** It does so after a remote move, while a local `rename` runs.

**Cause:** The lookup only tries the locks that the `rename` holds.

**Fix:** While a move is pending, a LOOKUP that finds its directory waits for the earlier requests that hold those locks, and for their callers to release them.
A request that has arrived has all its kernel locks, so it cannot be waiting for that LOOKUP. It can be waiting for the renaming node, so a waiting LOOKUP extends no
deadline of the move.

The error remains if both attempts of the call meet a holder that has yet to send its request. `__d_unalias` fails without telling the daemon, and such a holder can be
waiting for the lock that the LOOKUP holds.

**Cost:** The lookup takes as long as those requests, and holds the new parent's lock shared meanwhile.

**Test:** `regressions/names/moved_directory_path_gives_estale.py`.
