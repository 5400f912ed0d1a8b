# An untraced pwrite fails with EINTR without a signal

**Found by.** The reviewer of the size and append fixes, a model.

**Symptom.** About 300 of 500 writes failed while another node extended the file.

**Cause.** A write at an outdated cached size equals an `RWF_APPEND` in every byte, as
[for `RWF_NOAPPEND`](uninspectable_noappend_at_old_size.md), so [it is refused](uninspectable_append_overwrites.md).

**Fix.** Open. Writing at the offset if that range has only zeros would pass the scenario, but would overwrite an
appended record of zeros silently. One trigger is removed: the first writable open of a file now discards the
sizes that the kernel had before.

**Cost.** None.

**Test.** `known_issues/uninspectable_write_false_eintr.py`; `regressions/uninspectable_calls_after_remote_change.py`.
