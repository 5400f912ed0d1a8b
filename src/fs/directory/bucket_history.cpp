#include "fs/directory/bucket_history.h"

namespace rollfs {
namespace {

constexpr uint8_t kBucketHistoryLayout = 1;

// The record numbers of the buckets follow.
struct WireBucketHistory {
  uint8_t layout;
  uint8_t bucket_count;
  Le64 series;
  Le64 change_count;
};
static_assert(sizeof(WireBucketHistory) == 18);

}  // namespace

void BucketHistory::append_changes(std::span<const RecordNumber> changed_buckets) {
  position.change_count += changed_buckets.size();
  buckets.insert(buckets.end(), changed_buckets.begin(), changed_buckets.end());
  if (buckets.size() > kMaxBucketCount) {
    buckets.erase(buckets.begin(), buckets.end() - kMaxBucketCount);
  }
}

std::optional<std::span<const RecordNumber>> BucketHistory::list_changes(Position earlier) const {
  if (earlier.series != position.series || earlier.change_count > position.change_count ||
      position.change_count - earlier.change_count > buckets.size()) {
    return std::nullopt;
  }
  return std::span(buckets).last(position.change_count - earlier.change_count);
}

LockValue encode_bucket_history(const BucketHistory& history) {
  Bytes encoded;
  append_packed(
      encoded, WireBucketHistory{kBucketHistoryLayout, static_cast<uint8_t>(history.buckets.size()),
                                 history.position.series, history.position.change_count});
  for (const RecordNumber number : history.buckets) {
    append_packed(encoded, Le64(number));
  }
  return LockValue(encoded);
}

std::optional<BucketHistory> decode_bucket_history(const LockValue& value) {
  ByteReader reader(value);
  const auto encoded = reader.read<WireBucketHistory>();
  if (encoded.layout != kBucketHistoryLayout ||
      encoded.bucket_count > BucketHistory::kMaxBucketCount) {
    return std::nullopt;
  }
  BucketHistory history{{encoded.series, encoded.change_count}};
  while (history.buckets.size() < encoded.bucket_count) {
    history.buckets.push_back(reader.read<Le64>());
  }
  return reader.has_failed() ? std::nullopt : std::optional(std::move(history));
}

}  // namespace rollfs
