#include "fuse/operations/directory_listing.h"

#include <gmock/gmock.h>

namespace rollfs {
namespace {

constexpr uint64_t kKey = uint64_t{1} << 31U;

// The program takes at most `capacity` entries of each reply.
std::vector<uint64_t> list_cookies(const std::vector<uint64_t>& cookies, size_t capacity,
                                   bool keeps_table) {
  const NarrowCookieTable::OpenDirectory directory{kRootInode, 1};
  NarrowCookieTable table;
  std::vector<uint64_t> listed;
  for (uint64_t position = 0; listed.size() <= cookies.size();) {
    if (!keeps_table) {
      table = {};
    }
    std::vector<DirectoryEntry> entries;
    for (const uint64_t cookie : cookies) {
      if (cookie > table.widen_cookie(directory, position) && entries.size() <= capacity) {
        entries.push_back({.inode_number = cookie, .next_cookie = cookie});
      }
    }
    table.narrow_cookies(directory, entries, position);
    if (entries.empty()) {
      break;
    }
    entries.resize(std::min(entries.size(), capacity));
    for (const DirectoryEntry& entry : entries) {
      listed.push_back(entry.inode_number);
      position = entry.next_cookie;
      EXPECT_LE(position, kMaxNarrowCookie);
    }
  }
  return listed;
}

TEST(DirectoryListingTest, NarrowCookiesListCollidingEntriesOnce) {
  const std::vector<uint64_t> cookies{1,
                                      2,
                                      3,
                                      kKey,
                                      5 * kKey,
                                      7 * kKey,
                                      (7 * kKey) + 1,
                                      (8 * kKey) - 1,
                                      8 * kKey,
                                      9 * kKey,
                                      (9 * kKey) + 1,
                                      (kKey * kKey) - 1,
                                      (kKey * kKey) + 2};
  for (size_t capacity = 3; capacity <= cookies.size(); ++capacity) {
    for (const bool keeps_table : {false, true}) {
      EXPECT_EQ(list_cookies(cookies, capacity, keeps_table), cookies) << "capacity " << capacity;
    }
  }
}

TEST(DirectoryListingTest, CollidingEntriesNeedNotFitInOneCall) {
  const std::vector<uint64_t> cookies{1, 2, 9 * kKey, (9 * kKey) + 1, (9 * kKey) + 2, 20 * kKey};
  for (const size_t capacity : {1, 2}) {
    EXPECT_EQ(list_cookies(cookies, capacity, /*keeps_table=*/true), cookies);
  }
}

}  // namespace
}  // namespace rollfs
