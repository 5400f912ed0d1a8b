// The lock value block of a kBucket lock, which saves the next holder a disk read.
#pragma once

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "base/check.h"
#include "base/copy_bytes.h"
#include "dlm/lock_types.h"
#include "format/record_history.h"

namespace rollfs {

struct BucketValue {
  static constexpr size_t kMaxEntriesSize = 46;

  uint64_t bucket_epoch = 0;  // The value is current only if the directory index has this epoch.
  uint64_t version = 0;       // Of the committed bucket record.
  // The encoded entries, if the value has them.
  std::optional<Bytes> entries;
  RecordHistory history;  // Unless it is empty, it follows the first LockValue::kShortSize bytes.

  bool operator==(const BucketValue&) const = default;
};

namespace detail {

enum class BucketValueLayout : uint8_t { kVersion = 1, kEntries = 2 };

struct WireBucketValue {
  BucketValueLayout layout;
  uint8_t detail;  // kVersion: 1 if the bucket is empty. kEntries: the size of what follows.
  Le64 bucket_epoch;
  Le64 version;
};
static_assert(sizeof(WireBucketValue) + BucketValue::kMaxEntriesSize == LockValue::kShortSize);

}  // namespace detail

inline LockValue encode_bucket_value(const BucketValue& value) {
  const ByteSpan entries = value.entries ? ByteSpan(*value.entries) : ByteSpan();
  CHECK(entries.size() <= BucketValue::kMaxEntriesSize);
  const auto layout =
      entries.empty() ? detail::BucketValueLayout::kVersion : detail::BucketValueLayout::kEntries;
  const detail::WireBucketValue encoded{
      layout, static_cast<uint8_t>(entries.empty() ? value.entries.has_value() : entries.size()),
      value.bucket_epoch, value.version};
  std::array<std::byte, LockValue::kShortSize + sizeof(DiskHistory)> output{};
  copy_bytes(entries, copy_bytes(as_bytes(encoded), output.begin()));
  copy_bytes(as_bytes(encode_history(value.history)), &output[LockValue::kShortSize]);
  return LockValue(
      ByteSpan(output).first(value.history.is_empty() ? LockValue::kShortSize : output.size()));
}

// Returns nothing for a value that is unset or has an unknown layout.
inline std::optional<BucketValue> decode_bucket_value(const LockValue& value) {
  ByteReader reader(ByteSpan(value).first(LockValue::kShortSize));
  const auto encoded = reader.read<detail::WireBucketValue>();
  BucketValue decoded{encoded.bucket_epoch, encoded.version};
  decoded.history = decode_history(
      ByteReader(ByteSpan(value).subspan(LockValue::kShortSize)).read<DiskHistory>());
  if (encoded.layout == detail::BucketValueLayout::kEntries) {
    const ByteSpan entries = reader.read_bytes(encoded.detail);
    decoded.entries.emplace(entries.begin(), entries.end());
  } else if (encoded.layout != detail::BucketValueLayout::kVersion) {
    return std::nullopt;
  } else if (encoded.detail != 0) {
    decoded.entries.emplace();
  }
  return reader.has_failed() ? std::nullopt : std::optional(std::move(decoded));
}

}  // namespace rollfs
