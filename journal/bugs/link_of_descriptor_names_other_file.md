# `linkat` of a descriptor linked another file

**Found by:** An independent tester of the fixes of names, a model.

**Symptom:** 16 wrong links in 12 s.

**Cause:** A regression of [the retry of `link`](link_of_replaced_name_enoent.md). The record of a retry that
had failed in its lookup stayed, and a later `linkat` of a descriptor to the same target was taken for it.

**Fix:** A replacement is linked only if `/proc` shows a `link` by name, and the kernel has no other name of
the source.

**Cost:** One read of `/proc` in a repeated race.

**Test:** `regressions/link_of_descriptor_names_other_file.py`.
