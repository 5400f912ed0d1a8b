# The conversion of a directory stopped at its first damaged bucket

**Found by:** A model that read the open faults.

**Symptom:** The files of its other buckets got no last parent, so the damage list lacked their paths, and a repair would move them to `lost+found`.

**Cause:** A batch of buckets failed as a whole.

**Fix:** After such a failure it reads one bucket, and skips it if it is damaged.

An interrupted conversion still lists its current 64 directories again. It writes none of their converted files twice.

**Cost:** None without damage.

**Test:** `FormatConversionTest.SetsTheParentOfTheFilesAfterADamagedBucket`.
