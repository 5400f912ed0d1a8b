// The buckets of a directory, for the check and the repair.
#pragma once

#include "format/directory.h"
#include "fsck/check_context.h"

namespace rollfs {

// `buckets` are sorted and disjoint.
bool partitions_hash_keys(const std::vector<Extent>& buckets);

// Fails with kErrorCorrupt if the entries or their block are damaged.
Task<Result<std::vector<BucketEntry>>> read_bucket_entries(const CheckContext& context,
                                                           BucketRecord bucket);

}  // namespace rollfs
