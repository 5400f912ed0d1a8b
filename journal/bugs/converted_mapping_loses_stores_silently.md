# A mapping from before the conversion had no write intent

**Found by:** An independent tester, a model.

**Symptom:** The node that had converted the volume was killed. A file that had lost stores there could be renamed on another node.

**Cause:** Format 1 cannot store an intent, and only a page fault recorded one. The conversion recalls the pages of all nodes but its own.

**Fix:** A node keeps its intent in memory on format 1 too, and [each encoding of the record](remote_mapping_makes_intent_permanent.md) in format 2 includes it.
That covers the conversion, and the later link of an `O_TMPFILE` file.

**Cost:** None.

**Test:** `tests/scenarios/regressions/mapping/converted_mapping_loses_stores_silently.py`.
