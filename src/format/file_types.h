// Identity and timestamps of files.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

namespace rollfs {

inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxSymlinkLength = 4095;
inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 62;

// The index of a sector in the record tables of the allocation groups. 0 is never used.
using RecordNumber = uint64_t;

struct InodeId {
  RecordNumber number = 0;
  uint32_t generation = 0;  // Distinguishes the successive files with one number.

  auto operator<=>(const InodeId&) const = default;
};

inline constexpr InodeId kRootInode{.number = 1, .generation = 1};

struct Timestamp {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;

  auto operator<=>(const Timestamp&) const = default;
};

// The values of the extended attributes of a file, by name.
using Xattrs = std::map<std::string, std::string, std::less<>>;

}  // namespace rollfs
