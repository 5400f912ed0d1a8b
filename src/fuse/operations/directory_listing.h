// Encodes the reply to a READDIR or a READDIRPLUS.
#pragma once

#include <linux/fuse.h>

#include "fs/filesystem.h"

namespace rollfs {

// The C library of a 32-bit program fails at a larger cookie, so such a program gets *narrow*
// cookies: the upper bits of those of the filesystem.
inline constexpr uint64_t kMaxNarrowCookie = INT32_MAX;

// Names can have the same narrow cookie. All but the last of those get an *intermediate* cookie: an
// unused one before theirs, which this table maps to the exact position. Without that record, as
// after a restart, it continues at the first of those names.
class NarrowCookieTable {
 public:
  using OpenDirectory = std::pair<InodeId, uint64_t>;  // With the file handle.

  // Returns the cookie of the filesystem that continues the listing at the narrow `start_cookie`.
  uint64_t widen_cookie(OpenDirectory directory, uint64_t start_cookie);
  // Narrows the cookies of `entries`, which follow `start_cookie`. Names with the same narrow
  // cookie reach the program in one call if they start the reply and its buffer has room for them.
  // So this removes the entries from the first later collision on.
  void narrow_cookies(OpenDirectory directory, std::vector<DirectoryEntry>& entries,
                      uint64_t start_cookie);

 private:
  struct IntermediateCookie {
    OpenDirectory directory;
    uint64_t narrow_cookie = 0;
    uint64_t wide_cookie = 0;
  };

  std::vector<IntermediateCookie> intermediate_cookies_;  // The most recent ones, oldest first.
};

// Returns a number of entries that cannot fit in `max_size` bytes.
size_t get_excess_entry_count(size_t max_size, bool is_plus);

// Encodes the longest prefix of `entries` that fits in `max_size` bytes, without inodes.
Buffer encode_directory_entries(const std::vector<DirectoryEntry>& entries, size_t max_size,
                                bool is_plus);
// `encoding` is a result of that function with `is_plus`.
std::vector<fuse_direntplus*> list_encoded_entries(Buffer& encoding);

}  // namespace rollfs
