#include "dlm/lock_index.h"

#include <gtest/gtest.h>

#include <set>

namespace rollfs {
namespace {

struct Entry {
  LockName name;
  std::unique_ptr<Entry> next_in_bucket_;  // NOLINT(readability-identifier-naming)

  [[nodiscard]] LockName get_name() const { return name; }
};

std::set<LockName> list_names(const LockIndex<Entry>& index) {
  std::set<LockName> names;
  for (ShardIndex shard_index = 0; shard_index < kShardCount; ++shard_index) {
    for (const Entry* entry : index.list_entries(shard_index)) {
      EXPECT_EQ(get_shard_index(entry->name), shard_index);
      EXPECT_TRUE(names.insert(entry->name).second);
    }
  }
  return names;
}

TEST(LockIndexTest, KeepsEntriesAtTheirAddressesWhileItGrowsAndShrinks) {
  LockIndex<Entry> index;
  std::vector<const Entry*> entries;
  std::set<LockName> expected_names;
  for (uint64_t number = 0; number < 100000; ++number) {
    const LockName name{static_cast<uint8_t>(number % 2), number / 2};
    ASSERT_EQ(index.find_entry(name), nullptr);
    entries.push_back(&index.insert_entry(std::make_unique<Entry>(name)));
    expected_names.insert(name);
  }
  EXPECT_TRUE(list_names(index) == expected_names);

  for (const Entry* entry : entries) {
    const LockName name = entry->name;
    ASSERT_EQ(index.find_entry(name), entry);
    if (name.number % 100 != 0) {
      index.erase_entry(name);
      expected_names.erase(name);
      ASSERT_EQ(index.find_entry(name), nullptr);
    }
  }
  EXPECT_EQ(index.size(), expected_names.size());
  EXPECT_TRUE(list_names(index) == expected_names);
}

}  // namespace
}  // namespace rollfs
