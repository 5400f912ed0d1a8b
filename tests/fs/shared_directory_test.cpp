// Directories that several nodes write: bucket locks, their values, and the end of sharing.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SharedDirectoryTest : public SeededFilesystemTest {
 protected:
  // Node 0 masters no lock, so its death invalidates no lock value that it has given back.
  void SetUp() override {
    start_cluster({.node_count = 4, .seed = GetParam()});
    require_value(get_node(0).stop());
    get_node(0).get_options().mount.master = MasterPreference::kNever;
    require_value(get_node(0).start());
    require_value(cluster_->wait_until_stable());
    empty_space_ = get_free_space(0);
    require_value(get_node(0).create_directory("/shared"));
    for (size_t index = 0; index < 4; ++index) {
      directory_ = require_value(get_node(index).open_file("/shared"));
    }
    share_directory("/shared");
  }

  Timestamp get_modification_time(size_t node_index) {
    return require_value(get_node(node_index).get_attributes(directory_)).modification_time;
  }

  FreeSpace empty_space_;
  InodeId directory_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, SharedDirectoryTest, testing::Range<uint64_t>(1, 4));

Task<Result<>> create_files(Filesystem& filesystem, InodeId directory,
                            std::vector<std::string> names) {
  for (const std::string& name : names) {
    const Entry entry = CO_TRY(co_await filesystem.create(directory, name, {.mode = S_IFREG}));
    filesystem.drop_references(entry.attributes.id, 1);
  }
  co_return {};
}

TEST_P(SharedDirectoryTest, NamesNeverLag) {
  for (size_t round = 0; round < 40; ++round) {
    ASSERT_OK(get_node(generate_below(4)).write_file("/shared/name", ""));
    ASSERT_OK(get_node(generate_below(4)).get_attributes("/shared/name"));
    ASSERT_OK(get_node(generate_below(4)).unlink_file("/shared/name"));
    ASSERT_EQ(get_error_code(get_node(generate_below(4)).get_attributes("/shared/name")), ENOENT);
  }
  EXPECT_TRUE(read_directory_index(directory_).fields.is_shared);
}

TEST_P(SharedDirectoryTest, ContentionSplitsTheBucketsAndLosesNoName) {
  std::vector<std::string> all_names;
  std::deque<PendingCall<void>> writers;
  for (size_t index = 0; index < 12; ++index) {
    std::vector<std::string> names;
    while (names.size() < 15) {
      names.push_back(fmt::format("{}-{}", index, names.size()));
      all_names.push_back(names.back());
    }
    SimulatedNode& node = get_node(index % 4);
    writers.emplace_back(node, create_files(node.get_mount(), directory_, names));
  }
  for (PendingCall<void>& writer : writers) {
    ASSERT_OK(writer.wait_for_result());
  }
  std::ranges::sort(all_names);
  EXPECT_EQ(require_value(get_node(1).list_directory("/shared")), all_names);
  cluster_->advance_clock(500ms);
  EXPECT_GT(probes_.get_count("fs.buckets_split_early"), 0);

  for (const std::string& name : all_names) {
    ASSERT_OK(get_node(generate_below(4)).unlink_file("/shared/" + name));
  }
  ASSERT_OK(get_node(2).remove_directory("/shared"));
  for (size_t index = 0; index < 4; ++index) {
    get_node(index).close_file(directory_);
  }
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

// On this disk, the nodes change the directory faster than they can publish its times in turn.
TEST_P(SharedDirectoryTest, PublicationsDoNotAccumulateOnASlowDisk) {
  cluster_->get_disk().set_latency(50ms, 0ms);
  std::deque<PendingCall<void>> writers;
  for (size_t index = 0; index < 32; ++index) {
    std::vector<std::string> names;
    while (names.size() < 100) {
      names.push_back(fmt::format("{}-{}", index, names.size()));
    }
    SimulatedNode& node = get_node(index % 4);
    writers.emplace_back(node, create_files(node.get_mount(), directory_, names));
  }
  for (PendingCall<void>& writer : writers) {
    ASSERT_OK(writer.wait_for_result());
  }
  // Needs the index lock in EX, which every pending publication holds in PR.
  const Duration start_time = cluster_->get_simulator().get_elapsed_time();
  ASSERT_OK(get_node(1).create_directory("/shared/directory"));
  EXPECT_LE((cluster_->get_simulator().get_elapsed_time() - start_time) / 1ms, 2000);
}

TEST_P(SharedDirectoryTest, SharingEndsWithASingleWriterAndKeepsTheTimestamp) {
  ASSERT_OK(get_node(1).write_file("/shared/first", ""));
  cluster_->advance_clock(70s);
  ASSERT_OK(get_node(1).write_file("/shared/second", ""));
  const Timestamp time = get_modification_time(1);
  EXPECT_FALSE(read_directory_index(directory_).fields.is_shared);
  EXPECT_EQ(probes_.get_count("fs.directory_unshared"), 1);
  EXPECT_EQ(get_modification_time(2), time);

  ASSERT_OK(get_node(2).unlink_file("/shared/first"));
  share_directory("/shared");
  EXPECT_THAT(require_value(get_node(3).list_directory("/shared")), ElementsAre("second"));
}

TEST_P(SharedDirectoryTest, ExplicitTimestampOverridesEarlierChanges) {
  constexpr Timestamp kTime{.seconds = 1000};
  ASSERT_OK(get_node(1).write_file("/shared/file", ""));
  ASSERT_OK(get_node(2).run_task(
      get_node(2).get_mount().set_attributes(directory_, {.modification_time = kTime})));
  cluster_->advance_clock(2s);
  EXPECT_EQ(get_modification_time(1), kTime);
  EXPECT_EQ(get_modification_time(3), kTime);
}

TEST_P(SharedDirectoryTest, ChangeUnderTheIndexLockInvalidatesTheBucketValue) {
  ASSERT_OK(get_node(1).write_file("/shared/file", ""));
  ASSERT_OK(get_node(1).unlink_file("/shared/file"));  // The value says that the bucket is empty.
  ASSERT_OK(get_node(2).create_directory("/shared/subdirectory"));
  EXPECT_THAT(require_value(get_node(3).list_directory("/shared")), ElementsAre("subdirectory"));
}

TEST_P(SharedDirectoryTest, BucketValueCarriesOneShortName) {
  const std::string long_name(100, 'x');
  for (const std::string& name : {std::string("short"), long_name}) {
    ASSERT_OK(get_node(1).write_file("/shared/" + name, "data"));
    cluster_->advance_clock(2s);  // Inserts the pending name.
    const uint64_t count = probes_.get_count("fs.bucket_entries_from_value");
    EXPECT_TRUE(has_content(get_node(2).read_file("/shared/" + name), "data"));
    EXPECT_EQ(probes_.get_count("fs.bucket_entries_from_value") > count, name != long_name);
    ASSERT_OK(get_node(3).unlink_file("/shared/" + name));
    EXPECT_THAT(require_value(get_node(1).list_directory("/shared")), IsEmpty());
  }
}

TEST_P(SharedDirectoryTest, CommittedChangesOfAKilledWriterAreVisible) {
  ASSERT_THAT(require_value(get_node(2).list_directory("/shared")), IsEmpty());
  ASSERT_OK(get_node(0).write_file("/shared/file", "data"));
  kill_node(0);
  EXPECT_TRUE(has_content(get_node(2).read_file("/shared/file"), "data"));
}

}  // namespace
}  // namespace rollfs
