# The first zero-filling fallocate could destroy data

**Found by.** An independent tester who reviewed [that fix](old_protocol_fallocate_reserves_nothing.md), a model.

**Symptom.** Under protocol 1.1, `posix_fallocate` of over 1 GiB zeroed bytes of another node's write. A call that
failed with `ENOSPC` had extended the file, or had erased its range. No release has these bugs.

**Cause.** A size limit gave `EOPNOTSUPP`, after which glibc writes to each block without a lock. The zeros were written
after the change of the size, and after the blocks of a zeroed range were freed.

**Fix.** There is no limit. The zeros come first, and those past the end count as an unfinished truncation until the
size changes. `FALLOC_FL_ZERO_RANGE` is refused.

**Cost.** As in that fix.

**Test.** The scenarios `large_fallocate_zeroes_remote_data`, `failed_fallocate_changes_file` and
`failed_zero_range_destroys_data`.
