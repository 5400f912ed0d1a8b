# A 32-bit listing with a buffer for one entry repeats a name without end

**Found by:** A tester (a model).

**Symptom:** In a directory of 200,000 names, `getdents64` with 280 bytes kept returning one of them. The buffers of glibc and musl are large enough.

**Cause:** Two names have the same 31-bit cookie. The first got the position of the request, which advanced only if the caller also had room for the second.

**Fix:** The first gets the next unused cookie after that position, and `NarrowCookieTable` maps it to the exact one for that open directory. So `seekdir` can tell the two apart.
Without the record, the listing continues at the first name as before. Such a program therefore gets a name twice if a rejoin, a restart of the daemon or 1,024 other collisions fall
between those two calls. It still repeats the name without end if the preceding entry has the adjacent cookie, as for 1 in 10,000 collisions among 200,000 names.

**Cost:** By count: up to 1,024 records per mount, which each READDIR of a 32-bit program searches.

**Test:** `regressions/names/i386_listing_repeats_entry.py` and `DirectoryListingTest`.
