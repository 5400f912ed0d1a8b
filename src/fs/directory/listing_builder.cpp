#include "fs/directory/listing_builder.h"

namespace rollfs {
namespace {

constexpr int kCookieShift = 2;

uint64_t to_cookie(uint64_t name_hash) {
  return (name_hash >> kCookieShift) + ListingBuilder::kDotDotCookie + 1;
}

}  // namespace

uint64_t ListingBuilder::get_first_key() const {
  if (cookie_ <= kDotDotCookie) {
    return 0;
  }
  return get_hash_key((std::min(cookie_, to_cookie(UINT64_MAX)) - to_cookie(0)) << kCookieShift);
}

void ListingBuilder::add_dot_entries(RecordNumber directory, RecordNumber parent) {
  if (accepts_cookie(kDotCookie)) {
    entries_.push_back({".", directory, S_IFDIR, kDotCookie});
  }
  if (accepts_cookie(kDotDotCookie)) {
    entries_.push_back({"..", parent, S_IFDIR, kDotDotCookie});
  }
}

bool ListingBuilder::add_entries(const std::vector<BucketEntry>& entries) {
  for (const BucketEntry& entry : entries) {
    const uint64_t cookie = to_cookie(entry.hash);
    if (accepts_cookie(cookie) || (cookie > cookie_ && inodes_.size() < lookahead_count_)) {
      inodes_.push_back({entry.inode, S_ISDIR(entry.file_type), cookie});
    }
    if (accepts_cookie(cookie)) {
      entries_.push_back({entry.name, entry.inode.number, entry.file_type, cookie});
    }
  }
  return entries_.size() < max_count_ || inodes_.size() < lookahead_count_;
}

}  // namespace rollfs
