# A stale bitmap lets new files overwrite old ones

**Found by** a developer of the repair, a model.

**Symptom.** After the disk had lost the writes of the bitmaps and group headers, all 20 MiB of a file were those of a later one.

**Cause.** A sector from an earlier time has a valid checksum, and nothing else records its version after the checkpoint.

**Fix.** None was built. Comparing a bitmap with its group header would notice only the loss of one of the two, and would read the whole bitmap.
Checksums of file data, which need a new format, would turn the wrong data into an error.

**Cost.** None.

**Test.** The scenario `known_issues/stale_bitmap_overwrites_files`, an expected failure.
