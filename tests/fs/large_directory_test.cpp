// What one change of a large directory costs the other nodes that read it.
#include <fmt/ranges.h>

#include "base/work_counters.h"
#include "fs/directory/bucket_history.h"
#include "fs/filesystem_fixture.h"
#include "rpc/protocol_version.h"
#include "sim_cluster/snapshot_calls.h"

namespace rollfs {
namespace {

class LargeDirectoryTest : public SeededFilesystemTest {
 protected:
  // These names need at least 40 buckets.
  void SetUp() override {
    start_cluster({.seed = GetParam()});
    ASSERT_OK(get_node(0).create_directory("/large"));
    while (name_count_ < 600) {
      add_name();
    }
    directory_ = require_value(get_node(1).open_file("/large"));
    expect_names(1);
  }

  void add_name(size_t index = 0) {
    const std::string name = fmt::format("{:0250}", name_count_++);
    require_value(get_node(index).write_file("/large/" + name, ""));
    names_.insert(name);
  }

  void remove_name(size_t index = 0) {
    const auto name = std::next(names_.begin(), static_cast<int>(generate_below(names_.size())));
    require_value(get_node(index).unlink_file("/large/" + *name));
    names_.erase(name);
  }

  // Returns the number of disk reads of the listing.
  uint64_t expect_names(size_t index) {
    std::ignore = get_node(index).get_attributes("/large");  // The writer gives up its lock.
    const uint64_t read_count = get_work_counters().disk_reads;
    EXPECT_TRUE(
        std::ranges::equal(require_value(get_node(index).list_directory("/large")), names_));
    return get_work_counters().disk_reads - read_count;
  }

  std::set<std::string> names_;
  size_t name_count_ = 0;
  InodeId directory_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LargeDirectoryTest, testing::Range<uint64_t>(1, 4));

TEST_P(LargeDirectoryTest, ReaderReadsOnlyTheChangedBuckets) {
  for (int round = 0; round < 50; ++round) {
    add_name();
    remove_name();
    ASSERT_LT(expect_names(1), 16);
  }
}

TEST_P(LargeDirectoryTest, ReaderSeesAnyNumberOfChangesBetweenTwoListings) {
  for (int round = 0; round < 30; ++round) {
    for (uint64_t count = generate_below(60); count > 0; --count) {
      generate_below(2) == 0 ? add_name() : remove_name();
      if (round % 2 == 0) {  // Each change then extends the lock value by itself.
        ASSERT_OK(get_node(2).get_attributes("/large"));
      }
    }
    expect_names(1);
  }
  EXPECT_GT(probes_.get_count("fs.buckets_restored"), 0);
}

TEST_P(LargeDirectoryTest, ReaderSeesTheChangesAroundEachEvent) {
  const std::vector<std::function<void()>> events = {
      [this] { require_value(get_node(0).run_task(create_snapshot(get_node(0), "first"))); },
      [this] { require_value(get_node(0).upgrade()); },
      [this] {
        kill_node(0);
        require_value(get_node(0).start());
      },
      [this] { require_value(get_node(0).change_version(kProtocol13)); },
      [this] { require_value(get_node(0).change_version(kProtocol14)); },
      [this] {
        for (size_t turn = 0; turn < 8; ++turn) {
          add_name(2 * (turn % 2));
        }
        EXPECT_GT(probes_.get_count("fs.directory_shared"), 0);
        cluster_->advance_clock(90s);
      }};
  for (const auto& run_event : events) {
    add_name();
    run_event();
    require_value(cluster_->wait_until_stable());
    remove_name();
    expect_names(1);
    add_name();
    expect_names(1);
  }
}

Task<> store_location(DirectoryLocator& locator, InodeId id, std::string& name) {
  name = (co_await locator.locate_directory(id, name)).value_or(DirectoryLocation()).name;
}

TEST_P(LargeDirectoryTest, FollowerFindsARenamedDirectoryWithoutAScan) {
  ASSERT_OK(get_node(0).create_directory("/large/0"));
  SimulatedMount& mount = get_node(1).get_mount();
  const InodeId id = require_value(get_node(1).open_file("/large/0"));
  std::string name = "0";
  mount.set_directory_follower([&](InodeId followed) {
    return followed == id ? store_location(mount.get_directory_locator(), id, name) : Task<>();
  });
  cluster_->advance_clock(100ms);
  for (int index = 1; index < 10; ++index) {
    ASSERT_OK(get_node(0).rename_file("/large/" + name, fmt::format("/large/{}", index)));
    ASSERT_EQ(name, std::to_string(index));
    cluster_->advance_clock(100ms);
  }
  EXPECT_EQ(probes_.get_count("fs.parent_scanned"), 0);
  mount.set_directory_follower({});
}

TEST(BucketHistoryTest, MatchesGoldenBytes) {
  const BucketHistory history{{0x11, 0x12}, {0x21, 0x22}};
  const LockValue value = encode_bucket_history(history);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(value, "")),
            "010211000000000000001200000000000000"
            "21000000000000002200000000000000" +
                std::string(60, '0'));
  EXPECT_EQ(decode_bucket_history(value), history);
  EXPECT_EQ(decode_bucket_history({}), std::nullopt);
}

}  // namespace
}  // namespace rollfs
