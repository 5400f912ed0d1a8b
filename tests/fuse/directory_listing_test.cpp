#include "fuse/operations/directory_listing.h"

#include <gmock/gmock.h>

namespace rollfs {
namespace {

TEST(DirectoryListingTest, NarrowCookiesListCollidingEntriesOnce) {
  constexpr uint64_t kKey = uint64_t{1} << 31U;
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
    std::vector<uint64_t> listed;
    for (uint64_t position = 0; listed.size() <= cookies.size();) {
      std::vector<DirectoryEntry> entries;
      for (const uint64_t cookie : cookies) {
        if (cookie > widen_cookie(position) && entries.size() <= capacity) {
          entries.push_back({.inode_number = cookie, .next_cookie = cookie});
        }
      }
      narrow_cookies(entries, position);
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
    EXPECT_EQ(listed, cookies) << "capacity " << capacity;
  }
}

}  // namespace
}  // namespace rollfs
