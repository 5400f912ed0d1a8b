// The lock value block of a kBucket lock, which saves the next holder a disk read.
#pragma once

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "dlm/lock_types.h"

namespace rollfs {

struct BucketValue {
  uint64_t bucket_epoch = 0;  // The value is current only if the directory index has this epoch.
  uint64_t version = 0;       // Of the bucket record at home.
  bool is_empty = false;

  bool operator==(const BucketValue&) const = default;
};

namespace detail {

inline constexpr uint8_t kBucketValueLayout = 1;

struct WireBucketValue {
  uint8_t layout;
  uint8_t is_empty;
  Le64 bucket_epoch;
  Le64 version;
};
static_assert(sizeof(WireBucketValue) == 18);

}  // namespace detail

inline LockValue encode_bucket_value(const BucketValue& value) {
  const detail::WireBucketValue encoded{detail::kBucketValueLayout,
                                        static_cast<uint8_t>(value.is_empty), value.bucket_epoch,
                                        value.version};
  LockValue output{};
  std::ranges::copy(as_bytes(encoded), output.begin());
  return output;
}

// Returns nothing for a value that is unset or has an unknown layout.
inline std::optional<BucketValue> decode_bucket_value(const LockValue& value) {
  const auto encoded = ByteReader(value).read<detail::WireBucketValue>();
  if (encoded.layout != detail::kBucketValueLayout) {
    return std::nullopt;
  }
  return BucketValue{encoded.bucket_epoch, encoded.version, encoded.is_empty != 0};
}

}  // namespace rollfs
