#include "fsck/bucket_reader.h"

namespace rollfs {

bool partitions_hash_keys(const std::vector<Extent>& buckets) {
  uint64_t key_count = 0;
  for (const Extent& bucket : buckets) {
    key_count += bucket.length;
  }
  return key_count == kHashKeyCount && buckets.back().get_end() == kHashKeyCount;
}

Task<Result<std::vector<BucketEntry>>> read_bucket_entries(const CheckContext& context,
                                                           BucketRecord bucket) {
  if (bucket.block == 0) {
    co_return decode_bucket_entries(bucket.inline_entries, context.superblock);
  }
  const Metadata block =
      CO_TRY(co_await context.reader.read_block({bucket.block, bucket.checksum}));
  CO_TRY(check_type(block, MetadataType::kBucketBlock));
  co_return decode_bucket_entries(block.payload, context.superblock);
}

}  // namespace rollfs
