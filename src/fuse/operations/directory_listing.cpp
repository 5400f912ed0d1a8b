#include "fuse/operations/directory_listing.h"

#include <dirent.h>
#include <linux/fuse.h>

#include "base/copy_bytes.h"

namespace rollfs {
namespace {

constexpr uint64_t kLastDotCookie = 2;
constexpr int kDroppedBitCount = 31;
constexpr size_t kMaxIntermediateCookieCount = 1024;

size_t get_dirent_offset(bool is_plus) { return is_plus ? offsetof(fuse_direntplus, dirent) : 0; }

size_t get_entry_size(size_t name_length, bool is_plus) {
  return get_dirent_offset(is_plus) + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + name_length);
}

uint64_t narrow_cookie(uint64_t cookie) {
  return cookie <= kLastDotCookie
             ? cookie
             : std::clamp(cookie >> kDroppedBitCount, kLastDotCookie + 1, kMaxNarrowCookie);
}

}  // namespace

uint64_t NarrowCookieTable::widen_cookie(OpenDirectory directory, uint64_t start_cookie) {
  if (start_cookie == 0) {  // The kernel inode of a directory can reuse a file handle.
    std::erase_if(intermediate_cookies_,
                  [&](const IntermediateCookie& cookie) { return cookie.directory == directory; });
  }
  const auto found = std::find_if(
      intermediate_cookies_.rbegin(), intermediate_cookies_.rend(), [&](const auto& cookie) {
        return cookie.directory == directory && cookie.narrow_cookie == start_cookie;
      });
  if (found != intermediate_cookies_.rend()) {
    return found->wide_cookie;
  }
  if (start_cookie <= kLastDotCookie) {
    return start_cookie;
  }
  return start_cookie < kMaxNarrowCookie ? ((start_cookie + 1) << kDroppedBitCount) - 1 : INT64_MAX;
}

void NarrowCookieTable::narrow_cookies(OpenDirectory directory,
                                       std::vector<DirectoryEntry>& entries,
                                       uint64_t start_cookie) {
  auto entry = entries.begin();
  for (; entries.end() - entry > 1 &&
         narrow_cookie(entry->next_cookie) == narrow_cookie(std::next(entry)->next_cookie);
       ++entry) {
    if (start_cookie + 1 < narrow_cookie(entry->next_cookie)) {
      if (intermediate_cookies_.size() == kMaxIntermediateCookieCount) {
        intermediate_cookies_.erase(intermediate_cookies_.begin());
      }
      intermediate_cookies_.push_back({directory, ++start_cookie, entry->next_cookie});
    }
    entry->next_cookie = start_cookie;
  }
  for (DirectoryEntry& later_entry : std::span(entry, entries.end())) {
    later_entry.next_cookie = narrow_cookie(later_entry.next_cookie);
  }
  entries.erase(std::ranges::adjacent_find(entry, entries.end(), {}, &DirectoryEntry::next_cookie),
                entries.end());
}

size_t get_excess_entry_count(size_t max_size, bool is_plus) {
  return (max_size / get_entry_size(1, is_plus)) + 1;
}

Buffer encode_directory_entries(const std::vector<DirectoryEntry>& entries, size_t max_size,
                                bool is_plus) {
  Buffer buffer = Buffer::allocate(max_size);
  size_t size = 0;
  for (const DirectoryEntry& entry : entries) {
    const size_t entry_size = get_entry_size(entry.name.size(), is_plus);
    if (entry_size > max_size - size) {
      break;
    }
    const fuse_dirent header{.ino = entry.inode_number,
                             .off = entry.next_cookie,
                             .namelen = static_cast<uint32_t>(entry.name.size()),
                             .type = IFTODT(entry.file_type)};
    MutableByteSpan output = buffer.get_mutable_span().subspan(size, entry_size);
    std::memset(output.data(), 0, output.size());
    output = output.subspan(get_dirent_offset(is_plus));
    std::memcpy(output.data(), &header, FUSE_NAME_OFFSET);
    copy_bytes(as_bytes(entry.name), output.subspan(FUSE_NAME_OFFSET).begin());
    size += entry_size;
  }
  return buffer.slice(0, size);
}

std::vector<fuse_direntplus*> list_encoded_entries(Buffer& encoding) {
  std::vector<fuse_direntplus*> entries;
  for (MutableByteSpan remaining = encoding.get_mutable_span(); !remaining.empty();) {
    entries.push_back(reinterpret_cast<fuse_direntplus*>(remaining.data()));
    remaining = remaining.subspan(get_entry_size(entries.back()->dirent.namelen, /*is_plus=*/true));
  }
  return entries;
}

}  // namespace rollfs
