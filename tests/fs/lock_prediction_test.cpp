// The locks that a node requests or gives up before they are needed, and when it must not.
#include "fs/filesystem_fixture.h"
#include "fs/volume.h"
#include "node/incarnation.h"

namespace rollfs {
namespace {

class LockPredictionTest : public FilesystemTest {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_OK(get_node(0).create_directory("/shared"));
    share_directory("/shared");
  }

  // Node 0 creates a scratch file, which node 1 opens before the unlink and reads after the write.
  void pass_scratch_files(size_t file_count, bool calls_fstat = false) {
    for (size_t index = 0; index < file_count; ++index) {
      const std::string data = generate_data(5000, index);
      const InodeId file = require_value(get_node(0).create_file("/shared/file"));
      require_value(get_node(1).open_file("/shared/file"));
      if (calls_fstat) {
        require_value(get_node(1).get_attributes(file));
      }
      require_value(get_node(0).unlink_file("/shared/file"));
      require_value(get_node(0).write_data(file, 0, data));
      ASSERT_TRUE(has_content(get_node(1).read_data(file, 0, kMiB), data));
      get_node(0).close_file(file);
      get_node(1).close_file(file);
      cluster_->advance_clock(10ms);
    }
  }

  InodeId open_counter_on_two_nodes() {
    require_value(get_node(1).write_file("/counter", "0"));
    require_value(get_node(0).open_file("/counter"));
    return require_value(get_node(1).open_file("/counter"));
  }

  void increment_in_turns(InodeId counter, size_t turn_count) {
    for (size_t turn = 0; turn < turn_count; ++turn) {
      ASSERT_EQ(get_node(turn % 2).read_data(counter, 0, kKiB), std::to_string(turn));
      ASSERT_OK(get_node(turn % 2).write_data(counter, 0, std::to_string(turn + 1)));
    }
  }
};

TEST_F(LockPredictionTest, PredictsAHandoffOnlyAfterObservingOne) {
  pass_scratch_files(1);
  EXPECT_EQ(probes_.get_count("fs.remote_change_predicted"), 0);
  pass_scratch_files(10);
  EXPECT_EQ(probes_.get_count("fs.remote_change_predicted"), 10);
}

TEST_F(LockPredictionTest, PredictedOpenKeepsOnlyTheOpenLockAndTheWatchLock) {
  pass_scratch_files(3);
  require_value(get_node(0).create_file("/shared/file"));
  const uint64_t lock_count = get_node(1).get_status().locks.cached_lock_count;
  require_value(get_node(1).open_file("/shared/file"));
  cluster_->advance_clock(1ms);
  EXPECT_EQ(get_node(1).get_status().locks.cached_lock_count, lock_count + 2);
}

TEST_F(LockPredictionTest, ReaderOfAnOrphanKeepsOnlyTheOpenLockAfterItsClose) {
  pass_scratch_files(3);
  const uint64_t lock_count = get_node(1).get_status().locks.cached_lock_count;
  const InodeId file = require_value(get_node(0).create_file("/shared/file"));
  require_value(get_node(1).open_file("/shared/file"));
  ASSERT_OK(get_node(0).unlink_file("/shared/file"));
  ASSERT_OK(get_node(0).write_data(file, 0, "data"));
  ASSERT_EQ(get_node(1).read_data(file, 0, kKiB), "data");
  get_node(1).close_file(file);
  cluster_->advance_clock(1ms);
  EXPECT_EQ(get_node(1).get_status().locks.cached_lock_count, lock_count + 1);
}

TEST_F(LockPredictionTest, KeepsTheInodeLockForAProgramThatUsesTheFileAfterOpeningIt) {
  pass_scratch_files(5, /*calls_fstat=*/true);
  EXPECT_EQ(probes_.get_count("fs.remote_change_predicted"), 0);
}

TEST_F(LockPredictionTest, LookupOfAnotherNameLeavesAScratchFilePrivate) {
  const std::string data = generate_data(100'000, 1);
  for (int count = 0; count < 3; ++count) {
    const InodeId file = require_value(get_node(0).create_file("/shared/file"));
    ASSERT_EQ(get_error_code(get_node(1).open_file("/shared/other")), ENOENT);
    ASSERT_OK(get_node(0).unlink_file("/shared/file"));
    const uint64_t written_size = get_written_size();
    ASSERT_OK(get_node(0).write_data(file, 0, data));
    EXPECT_LT(get_written_size() - written_size, data.size());
  }
}

TEST_F(LockPredictionTest, ReadModifyWriteTakesOneGrantPerTurn) {
  increment_in_turns(open_counter_on_two_nodes(), 12);
  EXPECT_EQ(probes_.get_count("fs.write_after_read_predicted"), 10);
  EXPECT_EQ(probes_.get_count("fs.remote_update_predicted"), 9);
}

TEST_F(LockPredictionTest, FormerWritersShareTheLockOnceTheyOnlyRead) {
  const InodeId counter = open_counter_on_two_nodes();
  increment_in_turns(counter, 4);
  const auto read_in_turns = [&] {
    for (size_t turn = 0; turn < 4; ++turn) {
      ASSERT_EQ(get_node(turn % 2).read_data(counter, 0, kKiB), "4");
    }
  };
  read_in_turns();
  const TimePoint start_time = get_node(0).get_loop().get_time();
  read_in_turns();
  EXPECT_EQ(get_node(0).get_loop().get_time(), start_time);
}

TEST_F(LockPredictionTest, LastRemainingWriterKeepsTheLock) {
  const InodeId counter = open_counter_on_two_nodes();
  increment_in_turns(counter, 6);
  const auto update_alone = [&](size_t update_count) {
    for (size_t index = 0; index < update_count; ++index) {
      require_value(get_node(0).read_data(counter, 0, kKiB));
      require_value(get_node(0).write_data(counter, 0, "x"));
    }
  };
  update_alone(40);
  const ProbeCounter probes;
  update_alone(5);
  EXPECT_EQ(probes.get_count("fs.remote_update_predicted"), 0);
}

TEST_F(LockPredictionTest, OpenBeforeAnAppendRequestsOnlyTheExclusiveLock) {
  ASSERT_OK(get_node(0).write_file("/log", ""));
  const auto append_in_turns = [&](size_t count) {
    for (size_t index = 0; index < count; ++index) {
      SimulatedNode& node = get_node(index % 3);
      const InodeId log = require_value(node.open_file("/log"));
      require_value(node.append_data(log, "record"));
      node.close_file(log);
      cluster_->advance_clock(2s);
    }
  };
  append_in_turns(3);
  const ProbeCounter probes;
  append_in_turns(9);
  EXPECT_EQ(probes.get_count("fs.write_after_read_predicted"), 9);
  EXPECT_EQ(require_value(get_node(0).read_file("/log")).size(), 12 * 6);
}

TEST_F(LockPredictionTest, InsertionReleasesItsBucketUnlessThisNodeChangedItLast) {
  SimulatedNode& node = get_node(1);
  const auto publish_file = [&](size_t index, const std::string& name) {
    EXPECT_OK(get_node(index).write_file("/" + name, "data"));
    EXPECT_OK(get_node(index).rename_file("/" + name, "/shared/" + name));
    cluster_->advance_clock(2s);
  };
  publish_file(1, "first");
  publish_file(0, "other");
  const InodeId directory = require_value(node.open_file("/shared"));
  const LockName bucket =
      make_lock_name(LockType::kBucket, read_directory_index(directory).root.extents.front().value);
  const auto holds_bucket = [&] {
    const LockManager& locks = node.get_daemon().find_incarnation()->get_locks();
    return std::ranges::count(locks.list_held_names(SIZE_MAX), bucket) > 0;
  };
  publish_file(1, "second");
  EXPECT_FALSE(holds_bucket());
  publish_file(1, "third");
  EXPECT_TRUE(holds_bucket());
}

}  // namespace
}  // namespace rollfs
