#include "fuse/operations/directory_listing.h"

#include <dirent.h>
#include <linux/fuse.h>

#include "base/copy_bytes.h"

namespace rollfs {
namespace {

constexpr uint64_t kLastDotCookie = 2;
constexpr int kDroppedBitCount = 31;

uint64_t narrow_cookie(uint64_t cookie) {
  return cookie <= kLastDotCookie
             ? cookie
             : std::clamp(cookie >> kDroppedBitCount, kLastDotCookie + 1, kMaxNarrowCookie);
}

}  // namespace

uint64_t widen_cookie(uint64_t narrow_cookie) {
  if (narrow_cookie <= kLastDotCookie) {
    return narrow_cookie;
  }
  return narrow_cookie < kMaxNarrowCookie ? ((narrow_cookie + 1) << kDroppedBitCount) - 1
                                          : INT64_MAX;
}

void narrow_cookies(std::vector<DirectoryEntry>& entries, uint64_t start_cookie) {
  for (DirectoryEntry& entry : entries) {
    entry.next_cookie = narrow_cookie(entry.next_cookie);
  }
  auto entry = entries.begin();
  for (; entries.end() - entry > 1 && entry->next_cookie == std::next(entry)->next_cookie;
       ++entry) {
    entry->next_cookie = start_cookie;
  }
  entries.erase(std::ranges::adjacent_find(entry, entries.end(), {}, &DirectoryEntry::next_cookie),
                entries.end());
}

size_t get_excess_entry_count(size_t max_size) {
  return (max_size / FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + 1)) + 1;
}

Buffer encode_directory_entries(const std::vector<DirectoryEntry>& entries, size_t max_size) {
  Buffer buffer = Buffer::copy_from({}, max_size);
  size_t size = 0;
  for (const DirectoryEntry& entry : entries) {
    const size_t entry_size = FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + entry.name.size());
    if (entry_size > max_size - size) {
      break;
    }
    const fuse_dirent header{.ino = entry.inode_number,
                             .off = entry.next_cookie,
                             .namelen = static_cast<uint32_t>(entry.name.size()),
                             .type = IFTODT(entry.file_type)};
    const MutableByteSpan output = buffer.get_mutable_span().subspan(size, entry_size);
    std::memcpy(output.data(), &header, FUSE_NAME_OFFSET);
    copy_bytes(as_bytes(entry.name), output.subspan(FUSE_NAME_OFFSET).begin());
    size += entry_size;
  }
  return buffer.slice(0, size);
}

}  // namespace rollfs
