# RWF_NOAPPEND of an untraced caller was appended

**Found by:** An independent tester, a model.

**Symptom:** A header update went to the end of the file.

**Cause:** An unknown caller of an `O_APPEND` descriptor counted as an appender.

**Fix:** An offset that cannot have been the cached size is kept. At an outdated cached size the request equals an
ordinary contended append, and still appends: an error there would fail `O_APPEND` writes to every shared log.

**Cost:** None.

**Test:** `tests/scenarios/regressions/sizes/uninspectable_noappend_appends.py`.
`known_issues/uninspectable_noappend_at_old_size.py` shows the rest.
