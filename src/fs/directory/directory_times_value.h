// The lock value block of a kDirectoryTimes lock, which saves the next holder a disk read.
#pragma once

#include <algorithm>
#include <optional>

#include "base/check.h"
#include "dlm/lock_types.h"
#include "format/directory.h"

namespace rollfs {

struct DirectoryTimesValue {
  uint64_t bucket_epoch = 0;  // The value is current only if the directory index has this epoch.
  Metadata home;              // The times record.
};

namespace detail {

inline constexpr uint8_t kDirectoryTimesLayout = 1;

struct WireDirectoryTimesValue {
  uint8_t layout;
  Le64 bucket_epoch;
  Le64 version;
  std::array<std::byte, kDirectoryTimesSize + sizeof(DiskHistory)> payload;  // Padded with zeros.
};
static_assert(sizeof(WireDirectoryTimesValue) <= LockValue::kShortSize);

}  // namespace detail

inline LockValue encode_directory_times_value(const DirectoryTimesValue& value) {
  detail::WireDirectoryTimesValue encoded{detail::kDirectoryTimesLayout, value.bucket_epoch,
                                          value.home.version};
  CHECK(value.home.payload.size() <= encoded.payload.size());
  std::ranges::copy(value.home.payload, encoded.payload.begin());
  return LockValue(as_bytes(encoded));
}

// Returns nothing for a value that is unset or has an unknown layout.
inline std::optional<DirectoryTimesValue> decode_directory_times_value(const LockValue& value) {
  const auto encoded = ByteReader(value).read<detail::WireDirectoryTimesValue>();
  if (encoded.layout != detail::kDirectoryTimesLayout) {
    return std::nullopt;
  }
  ByteSpan payload = encoded.payload;
  if (decode_history(ByteReader(payload.subspan(kDirectoryTimesSize)).read<DiskHistory>())
          .is_empty()) {
    payload = payload.first(kDirectoryTimesSize);
  }
  return DirectoryTimesValue{
      encoded.bucket_epoch,
      {MetadataType::kDirectoryTimes, encoded.version, Bytes(payload.begin(), payload.end())}};
}

}  // namespace rollfs
