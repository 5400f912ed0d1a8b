// Encodes the reply to a READDIR or a READDIRPLUS.
#pragma once

#include <linux/fuse.h>

#include "fs/filesystem.h"

namespace rollfs {

// The C library of a 32-bit program fails at a larger cookie, so such a program gets *narrow*
// cookies: the upper bits of those of the filesystem.
inline constexpr uint64_t kMaxNarrowCookie = INT32_MAX;

// Returns the cookie that continues after every entry with `narrow_cookie`.
uint64_t widen_cookie(uint64_t narrow_cookie);

// Narrows the cookies of `entries`, which follow the narrow `start_cookie`. Entries with the same
// narrow cookie must reach the program in one call, which is certain only at the start of a reply.
// So this removes the entries from the first later collision on.
void narrow_cookies(std::vector<DirectoryEntry>& entries, uint64_t start_cookie);

// Returns a number of entries that cannot fit in `max_size` bytes.
size_t get_excess_entry_count(size_t max_size, bool is_plus);

// Encodes the longest prefix of `entries` that fits in `max_size` bytes, without inodes.
Buffer encode_directory_entries(const std::vector<DirectoryEntry>& entries, size_t max_size,
                                bool is_plus);
// `encoding` is a result of that function with `is_plus`.
std::vector<fuse_direntplus*> list_encoded_entries(Buffer& encoding);

}  // namespace rollfs
