// Collects one part of a listing. That is in hash order, so its cookies survive splits.
#pragma once

#include "fs/policy/walk_prefetcher.h"

namespace rollfs {

class ListingBuilder {
 public:
  static constexpr uint64_t kDotCookie = 1;
  static constexpr uint64_t kDotDotCookie = 2;

  // See Filesystem::read_directory() and WalkPrefetcher::get_lookahead_count().
  ListingBuilder(uint64_t cookie, size_t max_count, size_t lookahead_count = 0)
      : cookie_(cookie), max_count_(max_count), lookahead_count_(lookahead_count) {}

  // Returns the hash key of the first bucket to add.
  [[nodiscard]] uint64_t get_first_key() const;
  void add_dot_entries(RecordNumber directory, RecordNumber parent);
  // Returns false once the part is complete.
  bool add_entries(const std::vector<BucketEntry>& entries);

  [[nodiscard]] const std::vector<ListedInode>& get_listed_inodes() const { return inodes_; }
  std::vector<DirectoryEntry> take_entries() { return std::move(entries_); }

 private:
  [[nodiscard]] bool accepts_cookie(uint64_t cookie) const {
    return cookie > cookie_ && entries_.size() < max_count_;
  }

  uint64_t cookie_;
  size_t max_count_;
  size_t lookahead_count_;
  std::vector<DirectoryEntry> entries_;
  std::vector<ListedInode> inodes_;
};

}  // namespace rollfs
