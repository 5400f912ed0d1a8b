# A 32-bit listing with a buffer for one entry repeats a name without end

**Found by:** A tester (a model).

**Symptom:** In a directory of 200,000 names, `getdents64` with 280 bytes kept returning one of them. The buffers of glibc and musl are large enough.

**Cause:** Two names have the same 31-bit cookie. The first gets the position of the request, which advances only if the caller also has room for the second.

**Fix:** None was built. It needs state for each open directory, which a restart of the daemon must keep, and a repeated position can also come from `seekdir`.

**Test:** `known_issues/names/i386_listing_repeats_entry.py`.
