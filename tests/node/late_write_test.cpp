// Writes that the disk executes after their node is fenced, or after their repetition.
#include <gtest/gtest-spi.h>

#include "format/heartbeat.h"
#include "format/sector.h"
#include "format/view_codec.h"
#include "fsck/repair.h"
#include "node/incarnation.h"
#include "rpc/protocol_version.h"
#include "sim_cluster/end_quarantine.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using WriteSelector = std::function<bool(uint64_t offset, ByteSpan data)>;

constexpr std::string_view kMarker = "LATE";
constexpr size_t kCoordinator = 0;
constexpr size_t kWriter = 1;
constexpr size_t kUnaffectedNode = 2;

bool is_marked_data(uint64_t /*offset*/, ByteSpan data) {
  return as_text(data).starts_with(kMarker);
}

bool is_view(uint64_t /*offset*/, ByteSpan data) { return as_text(data).starts_with("ROLLVIEW"); }

std::string make_marked_data() { return std::string(kMarker) + std::string(64 * kKiB, 'l'); }

class LateWriteCluster {
 public:
  explicit LateWriteCluster(const SimulatedClusterOptions& options = {}) : cluster(options) {
    EXPECT_OK(cluster.start_all_nodes());
    file = get_node(kWriter).create_file("/file").value();
    EXPECT_OK(get_node(kWriter).append_data(file, "0"));
    cluster.advance_clock(3s);
  }

  SimulatedNode& get_node(size_t index) { return cluster.get_node(index); }
  Quarantine get_quarantine(size_t index = kUnaffectedNode) {
    return get_node(index).get_status().view->quarantine;
  }

  // Selects a write of the inode of `file`, wherever that is redirected to.
  [[nodiscard]] WriteSelector select_inode() const {
    return [this](uint64_t /*offset*/, ByteSpan data) {
      const uint64_t home = superblock.get_record_offset(file.number);
      for (; !data.empty(); data = data.subspan(superblock.sector_size)) {
        if (decode_metadata(data.first(superblock.sector_size), superblock.volume_id, home)) {
          return true;
        }
      }
      return false;
    };
  }

  void hold_write(size_t index, PathFailure failure, const WriteSelector& selects_write) {
    disk.hold_write(get_node(index).get_host(),
                    {failure, [this, index, selects_write](uint64_t offset, ByteSpan data) {
                       return selects_write(offset, data) && held_indexes.insert(index).second;
                     }});
  }

  // Returns the index of the node whose write the disk holds.
  size_t wait_for_held_write() {
    CHECK(cluster.get_simulator().run_until([&] { return !held_indexes.empty(); }, 2h));
    return held_indexes.extract(held_indexes.begin()).value();
  }

  void kill_node_with_held_write() { get_node(wait_for_held_write()).kill(); }

  // The node dies while the disk holds its write of marked data to `id`.
  void lose_data_write(InodeId id) {
    hold_write(kWriter, PathFailure::kDiskLoss, is_marked_data);
    EXPECT_FALSE(get_node(kWriter).write_data(id, 0, make_marked_data()));
    kill_node_with_held_write();
    EXPECT_OK(cluster.wait_until_stable());
  }

  // The node dies while the disk holds the home write of an append to `file`.
  void lose_inode_write() {
    hold_write(kWriter, PathFailure::kDiskLoss, select_inode());
    EXPECT_OK(get_node(kWriter).append_data(file, "1"));
    kill_node_with_held_write();
  }

  void append_and_checkpoint(size_t index, std::string_view data) {
    const InodeId id = get_node(index).open_file("/file").value();
    EXPECT_OK(get_node(index).append_data(id, data));
    get_node(index).close_file(id);
    cluster.advance_clock(3s);
  }

  // Has the nodes use every block of their pools.
  void write_filler_files(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) {
      const std::string path = fmt::format("/filler{}", index);
      expected_contents[path] = std::string(12 * kMiB, 'f');
      EXPECT_OK(get_node(index).write_file(path, expected_contents[path]));
    }
  }

  // Leaves no block that a new file could get.
  void fill_volume(size_t index) {
    SimulatedNode& node = get_node(index);
    const InodeId id = node.create_file("/full").value();
    for (const uint64_t size : {kMiB, 64 * kKiB, kBlockSize}) {
      for (const std::string data(size, 'f'); node.append_data(id, data);) {
        expected_contents["/full"] += data;
      }
    }
    node.close_file(id);
  }

  Result<> change_many_files() {
    for (int index = 0; index < 100; ++index) {
      TRY(get_node(kWriter).write_file(fmt::format("/{}", index), ""));
      TRY(get_node(kWriter).rename_file(fmt::format("/{}", index),
                                        fmt::format("/renamed{}", index)));
    }
    return {};
  }

  // Has the writer repeat home writes until no spare space is left, and kills it. Kills alone would
  // leave the reserve of the members.
  void exhaust_spare_space() {
    restart_node(kWriter);
    for (int round = 0; !get_quarantine().is_exhausted; ++round) {
      ASSERT_LT(round, 200);
      held_indexes.clear();
      hold_write(kWriter, PathFailure::kFailover, [this](uint64_t /*offset*/, ByteSpan data) {
        return data.size() > superblock.sector_size &&
               decode_metadata(data.first(superblock.sector_size), superblock.volume_id,
                               peek_home_offset(data));
      });
      std::ignore = change_many_files();
    }
    get_node(kWriter).kill();
    cluster.advance_clock(10s);
  }

  Result<GrowthResult> grow_volume(uint64_t size, size_t index = kWriter) {
    disk.grow_disk(size);
    cluster.advance_clock(1s);
    return get_node(index).run_task(get_node(index).get_daemon().grow_volume());
  }

  void restart_node(size_t index) {
    disk.set_disk_lost(false, get_node(index).get_host());
    ASSERT_OK(get_node(index).start());
  }

  Result<RepairReport> run_repair() {
    SimulatedProcess& process = cluster.get_tool_process();
    const std::unique_ptr<BlockDevice> device = disk.open_device(process, "repair");
    return cluster.get_simulator().run_task(process,
                                            repair_volume(process.get_environment(), *device));
  }

  // The late writes land when no node has anything cached.
  void expect_intact_volume() {
    ASSERT_OK(cluster.stop_all_nodes());
    EXPECT_GT(disk.release_writes(), 0);
    restart_node(kUnaffectedNode);
    for (const auto& [path, content] : expected_contents) {
      EXPECT_TRUE(get_node(kUnaffectedNode).read_file(path) == content) << path;
    }
    EXPECT_OK(cluster.run_fsck());
  }

  void expect_file_content(const std::string& content) {
    expected_contents["/file"] = content;
    expect_intact_volume();
  }

  SimulatedCluster cluster;
  SimulatedDisk& disk = cluster.get_disk();
  const Superblock& superblock = cluster.get_superblock();
  InodeId file;
  std::set<size_t> held_indexes;
  std::map<std::string, std::string> expected_contents;
};

class LateWriteTest : public testing::TestWithParam<uint32_t>, public LateWriteCluster {
 public:
  LateWriteTest() : LateWriteCluster({.disk = {.sector_size = GetParam()}}) {}
};

TEST_P(LateWriteTest, DataOfAFencedNodeHitsNoOtherFile) {
  lose_data_write(file);
  write_filler_files({kCoordinator, kUnaffectedNode});
  expect_file_content("0");
}

TEST_P(LateWriteTest, FirstDataOfAFencedNodeHitsNoOtherFile) {
  ASSERT_OK(get_node(kWriter).stop());
  restart_node(kWriter);  // With an empty pool.
  lose_data_write(get_node(kWriter).open_file("/file").value());
  restart_node(kWriter);
  write_filler_files({kCoordinator, kWriter, kUnaffectedNode});
  expect_file_content("0");
}

TEST_P(LateWriteTest, BlocksStayWithheldThroughAShutdown) {
  lose_data_write(file);
  ASSERT_OK(cluster.run_fsck());
  for (const size_t index : {kCoordinator, kWriter, kUnaffectedNode}) {
    restart_node(index);
  }
  write_filler_files({kCoordinator, kWriter, kUnaffectedNode});
  expect_file_content("0");
}

TEST_P(LateWriteTest, DataOfAFencedNodeHitsNoPreallocatedBlock) {
  SimulatedNode& writer = get_node(kWriter);
  const InodeId id = writer.create_file("/preallocated").value();
  ASSERT_OK(writer.run_task(
      writer.get_mount().change_range(id, {.size = kMiB, .allocates_space = true})));
  lose_data_write(id);
  const std::string& content = expected_contents["/preallocated"] = std::string(kMiB, 'p');
  ASSERT_OK(get_node(kUnaffectedNode).open_file("/preallocated"));
  ASSERT_OK(get_node(kUnaffectedNode).write_data(id, 0, content));
  expect_intact_volume();
}

TEST_P(LateWriteTest, HomeWriteOfAFencedNodeUndoesNoLaterChange) {
  lose_inode_write();
  append_and_checkpoint(kUnaffectedNode, "2");
  expect_file_content("012");
}

TEST_P(LateWriteTest, HomeWriteFromBeforeAColdStartUndoesNoLaterChange) {
  lose_inode_write();
  cluster.kill_all_nodes();
  restart_node(kUnaffectedNode);
  append_and_checkpoint(kUnaffectedNode, "2");
  expect_file_content("012");
}

TEST_P(LateWriteTest, HomeWriteFromBeforeARepairUndoesNoLaterChange) {
  lose_inode_write();
  cluster.kill_all_nodes();
  ASSERT_OK(run_repair());
  restart_node(kUnaffectedNode);
  append_and_checkpoint(kUnaffectedNode, "2");
  expect_file_content("012");
}

TEST_P(LateWriteTest, DataFromBeforeARepairHitsNoOtherFile) {
  hold_write(kWriter, PathFailure::kDiskLoss, is_marked_data);
  get_node(kCoordinator).kill();
  get_node(kUnaffectedNode).kill();
  ASSERT_OK(cluster.wait_until_stable());
  EXPECT_FALSE(get_node(kWriter).write_data(file, 0, make_marked_data()));
  kill_node_with_held_write();
  ASSERT_OK(run_repair());
  for (const size_t index : {kCoordinator, kWriter, kUnaffectedNode}) {
    restart_node(index);
  }
  write_filler_files({kCoordinator, kWriter, kUnaffectedNode});
  expect_file_content("0");
}

TEST_P(LateWriteTest, RepeatedWriteOfARepairUndoesNoLaterChange) {
  ASSERT_OK(get_node(kWriter).append_data(file, "1"));
  cluster.kill_all_nodes();
  int write_count = 0;  // The first one is the copy.
  disk.hold_write("repair", {PathFailure::kFailover, [&](uint64_t offset, ByteSpan data) {
                               return select_inode()(offset, data) && ++write_count == 2;
                             }});
  ASSERT_OK(run_repair());
  restart_node(kUnaffectedNode);
  append_and_checkpoint(kUnaffectedNode, "2");
  expect_file_content("012");
}

TEST_P(LateWriteTest, RepeatedHomeWritesUndoNoLaterChange) {
  for (const std::string_view data : {"1", "2"}) {  // The second one goes to spare space.
    hold_write(kWriter, PathFailure::kFailover, select_inode());
    append_and_checkpoint(kWriter, data);
    wait_for_held_write();
  }
  append_and_checkpoint(kUnaffectedNode, "3");
  EXPECT_EQ(get_node(kWriter).get_status().rejoin_count, 0);
  expect_file_content("0123");
}

TEST_P(LateWriteTest, RepeatedDataWriteHitsNoLaterOwnerOfItsBlocks) {
  hold_write(kWriter, PathFailure::kFailover, is_marked_data);
  ASSERT_OK(get_node(kWriter).write_file("/removed", make_marked_data()));
  ASSERT_OK(get_node(kUnaffectedNode).unlink_file("/removed"));
  cluster.advance_clock(3s);
  write_filler_files({kWriter, kUnaffectedNode});
  expect_intact_volume();
}

TEST_P(LateWriteTest, NodeDiesBeforeItReportsARepeatedWrite) {
  hold_write(kWriter, PathFailure::kFailover, select_inode());
  ASSERT_OK(get_node(kWriter).append_data(file, "1"));
  cluster.advance_clock(500ms);
  cluster.set_node_isolated(kWriter, true);
  cluster.advance_clock(2s);
  ASSERT_TRUE(get_quarantine().is_empty());
  kill_node_with_held_write();
  append_and_checkpoint(kUnaffectedNode, "2");
  expect_file_content("012");
}

TEST_P(LateWriteTest, LateLogHeaderHidesNoEntryOfTheNextMemberOfItsSlot) {
  const SlotIndex slot = get_node(kWriter).get_status().id->slot;
  hold_write(kWriter, PathFailure::kDiskLoss, [&](uint64_t offset, ByteSpan /*data*/) {
    return offset == superblock.get_log_offset(slot) ||
           offset == superblock.get_slot_table_offset(slot) - kBlockSize;
  });
  ASSERT_OK(get_node(kWriter).append_data(file, "1"));
  kill_node_with_held_write();
  std::set<SlotIndex> used_slots;
  while (!used_slots.contains(slot)) {
    get_node(kWriter).kill();
    ASSERT_OK(cluster.wait_until_stable());
    restart_node(kWriter);
    ASSERT_TRUE(used_slots.insert(get_node(kWriter).get_status().id->slot).second);
  }
  EXPECT_GT(used_slots.size(), 1) << "the slot was reused while others were free";
  ASSERT_OK(get_node(kWriter).open_file("/file"));
  ASSERT_OK(get_node(kWriter).append_data(file, "2"));
  cluster.kill_all_nodes();
  expect_file_content("012");
}

TEST_P(LateWriteTest, ViewOfADeposedCoordinatorHidesNoLaterView) {
  for (const int restart_count : {0, 1}) {
    LateWriteCluster other({.disk = {.sector_size = GetParam()}});
    other.hold_write(kCoordinator, PathFailure::kDiskLoss, is_view);
    other.get_node(kWriter).kill();
    other.kill_node_with_held_write();
    ASSERT_OK(other.cluster.wait_until_stable());
    if (restart_count == 1) {  // Changes the copy to which the last view is written first.
      other.restart_node(kCoordinator);
    }
    other.restart_node(kWriter);
    ASSERT_OK(other.get_node(kWriter).write_file("/file", "new"));
    other.cluster.kill_all_nodes();
    other.expect_file_content("new");
  }
}

TEST_P(LateWriteTest, CoordinatorRewritesAViewThatALateWriteHasReplaced) {
  hold_write(kCoordinator, PathFailure::kFailover, is_view);
  ASSERT_OK(get_node(kWriter).stop());
  restart_node(kWriter);
  ASSERT_GT(disk.release_writes(), 0);
  cluster.advance_clock(Timeouts().silence + 1s);
  for (const size_t copy_index : {0, 1}) {
    const uint64_t offset = superblock.get_view_offset(copy_index);
    EXPECT_EQ(decode_view_record_header(disk.read_image(offset, 512), superblock, offset)->epoch,
              get_node(kCoordinator).get_status().view->epoch);
  }
}

// An observer whose reads return the repeated heartbeat before and after misses the next one.
TEST_P(LateWriteTest, HeartbeatAfterARepeatedOneRenewsNoLeaseUnlessItStays) {
  SimulatedNode& node = get_node(kWriter);
  const SlotIndex slot = node.get_status().id->slot;
  const uint64_t heartbeat_offset = superblock.get_heartbeat_offset(slot);
  const auto read_sequence = [&] {
    const Bytes sector = disk.read_image(heartbeat_offset, superblock.sector_size);
    return decode_heartbeat(sector, superblock, slot).value().sequence;
  };
  hold_write(kWriter, PathFailure::kFailover,
             [=](uint64_t offset, ByteSpan /*data*/) { return offset == heartbeat_offset; });
  wait_for_held_write();
  const uint64_t repeated_sequence = read_sequence() + 1;
  ASSERT_TRUE(
      cluster.get_simulator().run_until([&] { return read_sequence() > repeated_sequence; }, 3s));
  cluster.advance_clock(10ms);
  ASSERT_EQ(disk.release_writes(), 1);
  ASSERT_EQ(read_sequence(), repeated_sequence);
  EXPECT_LE(node.get_status().remaining_lease, Timeouts().lease - Timeouts().heartbeat_interval);
  EXPECT_FALSE(cluster.wait_until([&] { return node.get_status().rejoin_count > 0; }, 30s));
  EXPECT_GT(node.get_status().remaining_lease, 2s);
}

TEST_P(LateWriteTest, RepeatedHeartbeatOnASlowDiskInterruptsTheLeaseOnlyBriefly) {
  SimulatedNode& node = get_node(kWriter);
  const uint64_t heartbeat_offset = superblock.get_heartbeat_offset(node.get_status().id->slot);
  disk.set_latency(1s, 1ms);
  cluster.advance_clock(10s);
  hold_write(kWriter, PathFailure::kFailover,
             [=](uint64_t offset, ByteSpan /*data*/) { return offset == heartbeat_offset; });
  Duration expired_time{};
  for (Duration time{}; time < 60s; time += 100ms) {
    cluster.advance_clock(100ms);
    expired_time += node.get_status().remaining_lease == 0s ? 100ms : 0ms;
  }
  ASSERT_EQ(held_indexes.size(), 1);
  EXPECT_LE(expired_time, 2 * Timeouts().lease);
  EXPECT_EQ(node.get_status().rejoin_count, 0);
}

TEST_P(LateWriteTest, RepeatedSuperblockUndoesNoLaterGrowth) {
  SimulatedNode& node = get_node(kWriter);
  hold_write(kWriter, PathFailure::kFailover,
             [](uint64_t offset, ByteSpan /*data*/) { return offset == 0; });
  for (const uint64_t size : {2 * kGiB, 3 * kGiB}) {
    ASSERT_OK(grow_volume(size));
  }
  const uint64_t block_count = node.get_space_usage().value().total_blocks;
  expect_file_content("0");
  restart_node(kWriter);
  EXPECT_EQ(node.get_space_usage().value().total_blocks, block_count);
}

TEST_P(LateWriteTest, CopyOfADeposedCoordinatorUndoesNoLaterChange) {
  lose_inode_write();
  hold_write(kCoordinator, PathFailure::kDiskLoss, select_inode());
  kill_node_with_held_write();
  ASSERT_TRUE(std::ranges::any_of(get_quarantine().redirections, &Redirection::is_moving));
  append_and_checkpoint(kUnaffectedNode, "2");
  expect_file_content("012");
}

TEST_P(LateWriteTest, RepeatedCopyUndoesNoLaterChange) {
  lose_inode_write();
  hold_write(kCoordinator, PathFailure::kFailover, select_inode());
  wait_for_held_write();
  append_and_checkpoint(kUnaffectedNode, "2");
  expect_file_content("012");
}

TEST_P(LateWriteTest, WriteOfAFencedReplayerUndoesNoLaterChange) {
  lose_inode_write();
  int write_count = 0;  // The first one is the copy.
  hold_write(kCoordinator, PathFailure::kDiskLoss, [&](uint64_t offset, ByteSpan data) {
    return select_inode()(offset, data) && ++write_count == 2;
  });
  kill_node_with_held_write();
  ASSERT_EQ(get_node(kUnaffectedNode).get_status().view->recoveries.size(), 1);
  append_and_checkpoint(kUnaffectedNode, "2");
  expect_file_content("012");
}

TEST_P(LateWriteTest, MoveWaitsForAMemberWithoutItsView) {
  hold_write(kWriter, PathFailure::kFailover, select_inode());
  ASSERT_OK(get_node(kWriter).append_data(file, "1"));
  cluster.set_node_isolated(kUnaffectedNode, true);
  cluster.advance_clock(4s);
  EXPECT_TRUE(
      std::ranges::any_of(get_quarantine(kCoordinator).redirections, &Redirection::is_moving));
  cluster.set_node_isolated(kUnaffectedNode, false);
  append_and_checkpoint(kUnaffectedNode, "2");
  expect_file_content("012");
}

TEST_P(LateWriteTest, LiveUpgradeKeepsTheRedirections) {
  lose_inode_write();
  append_and_checkpoint(kUnaffectedNode, "2");
  ASSERT_OK(get_node(kCoordinator).upgrade());
  append_and_checkpoint(kCoordinator, "3");
  expect_file_content("0123");
}

TEST_P(LateWriteTest, EveryNodeRepeatsItsWritesAfterAPauseOfTheDisk) {
  for (const size_t index : {kCoordinator, kWriter, kUnaffectedNode}) {
    const std::string path = fmt::format("/own{}", index);
    ASSERT_OK(get_node(index).write_file(path, "old"));
    hold_write(index, PathFailure::kFailover, [&](uint64_t offset, ByteSpan /*data*/) {
      return offset >= superblock.get_group_offset(0);
    });
  }
  disk.pause_commands(60s);
  for (const size_t index : {kCoordinator, kWriter, kUnaffectedNode}) {
    const std::string path = fmt::format("/own{}", index);
    cluster.advance_clock(30s);
    ASSERT_OK(get_node(index).write_file(path, expected_contents[path] = "newer"));
    EXPECT_EQ(get_node(index).get_status().rejoin_count, 0);
  }
  EXPECT_EQ(held_indexes.size(), 3);
  expect_intact_volume();
}

INSTANTIATE_TEST_SUITE_P(SectorSize, LateWriteTest, testing::Values(512, 4096));

class QuarantineTest : public testing::Test, public LateWriteCluster {};

TEST_F(QuarantineTest, EndsAfterOneHourOfWorkingDisk) {
  lose_inode_write();
  append_and_checkpoint(kUnaffectedNode, "2");
  disk.pause_commands(10min);
  cluster.advance_clock(kQuarantineDuration + 9min);
  EXPECT_GT(disk.release_writes(), 0);
  EXPECT_FALSE(get_quarantine().redirections.empty());
  cluster.advance_clock(2min);
  EXPECT_TRUE(get_quarantine().redirections.empty());
  EXPECT_EQ(get_node(kCoordinator).read_file("/file"), "012");
  EXPECT_OK(cluster.run_fsck());
}

// Expected failure: a known issue.
TEST_F(QuarantineTest, WriteThatIsOverAnHourLateUndoesNoLaterChange) {
  lose_inode_write();
  append_and_checkpoint(kUnaffectedNode, "2");
  cluster.advance_clock(kQuarantineDuration + 1min);
  ASSERT_OK(cluster.stop_all_nodes());
  ASSERT_GT(disk.release_writes(), 0);
  restart_node(kUnaffectedNode);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_node(kUnaffectedNode).read_file("/file") == "012"),
                          "012");
}

TEST_F(QuarantineTest, LateWritesToBothSuperblocksUndoNoLaterGrowth) {
  SimulatedNode& node = get_node(kWriter);
  for (uint64_t size = 2 * kGiB;
       const uint64_t copy_offset : {superblock.get_backup_offset().value(), uint64_t{0}}) {
    hold_write(kWriter, PathFailure::kFailover,
               [=](uint64_t offset, ByteSpan /*data*/) { return offset == copy_offset; });
    ASSERT_OK(grow_volume(std::exchange(size, size + kGiB)));
    wait_for_held_write();
  }
  EXPECT_EQ(get_error_code(grow_volume(4 * kGiB)), EBUSY);
  ASSERT_OK(cluster.stop_all_nodes());
  restart_node(kWriter);
  EXPECT_EQ(get_error_code(grow_volume(4 * kGiB)), EBUSY);
  const uint64_t block_count = node.get_space_usage().value().total_blocks;
  ASSERT_OK(cluster.stop_all_nodes());
  ASSERT_GE(disk.release_writes(), 2);
  restart_node(kWriter);
  EXPECT_EQ(node.get_space_usage().value().total_blocks, block_count);
  cluster.advance_clock(kQuarantineDuration + 1min);
  EXPECT_OK(grow_volume(4 * kGiB));
  EXPECT_OK(cluster.run_fsck());
}

TEST_F(QuarantineTest, RepeatedWritesOfFlagsWithholdTheSuperblocks) {
  SimulatedNode& node = get_node(kWriter);
  DiskFeatures& features = node.get_daemon().find_incarnation()->get_disk_features();
  const auto change_superblock = [&] {
    return node.run_task(
        features.change_superblock([](Superblock& changed) { ++changed.device_identity; }));
  };
  for (const uint64_t copy_offset : {superblock.get_backup_offset().value(), uint64_t{0}}) {
    hold_write(kWriter, PathFailure::kFailover,
               [=](uint64_t offset, ByteSpan /*data*/) { return offset == copy_offset; });
    ASSERT_OK(change_superblock());
    wait_for_held_write();
  }
  EXPECT_EQ(get_error_code(change_superblock()), EBUSY);
}

// The parameter is the index of the write to the header: that of an unopened group, or an empty
// one.
class InterruptedGrowthTest : public testing::TestWithParam<size_t>, public LateWriteCluster {
 protected:
  InterruptedGrowthTest() : LateWriteCluster({.disk = {.size = 64 * kMiB}}) {}
};

INSTANTIATE_TEST_SUITE_P(WriteIndex, InterruptedGrowthTest, testing::Values(0, 1));

TEST_P(InterruptedGrowthTest, LateGroupHeaderFreesNoUsedBlock) {
  const uint64_t header_offset = superblock.get_group_offset(superblock.group_count);
  size_t write_count = 0;
  hold_write(kWriter, PathFailure::kDiskLoss, [&](uint64_t offset, ByteSpan /*data*/) {
    return offset == header_offset && write_count++ == GetParam();
  });
  EXPECT_FALSE(grow_volume(128 * kMiB));
  kill_node_with_held_write();
  ASSERT_OK(cluster.wait_until_stable());
  ASSERT_OK(grow_volume(128 * kMiB, kUnaffectedNode));
  const uint64_t size =
      get_node(kUnaffectedNode).get_space_usage().value().free_blocks * kBlockSize;
  expected_contents["/large"] = std::string(size - (8 * kMiB), 'l');
  ASSERT_OK(get_node(kUnaffectedNode).write_file("/large", expected_contents["/large"]));
  ASSERT_OK(cluster.stop_all_nodes());
  ASSERT_GT(disk.release_writes(), 0);
  restart_node(kUnaffectedNode);
  ASSERT_OK(grow_volume(128 * kMiB, kUnaffectedNode));
  fill_volume(kUnaffectedNode);
  ASSERT_OK(cluster.stop_all_nodes());
  restart_node(kUnaffectedNode);
  for (const auto& [path, content] : expected_contents) {
    EXPECT_TRUE(get_node(kUnaffectedNode).read_file(path) == content) << path;
  }
  ASSERT_OK(get_node(kUnaffectedNode).unlink_file("/large"));
  cluster.advance_clock(10s);
  EXPECT_OK(cluster.run_fsck());
}

TEST_F(QuarantineTest, LateWritesToBothViewsHideNoLaterView) {
  for (const size_t copy_index : {0, 1}) {
    const uint64_t copy_offset = superblock.get_view_offset(copy_index);
    hold_write(kCoordinator, PathFailure::kFailover,
               [=](uint64_t offset, ByteSpan /*data*/) { return offset == copy_offset; });
    ASSERT_OK(get_node(kUnaffectedNode).stop());
    restart_node(kUnaffectedNode);
    wait_for_held_write();
  }
  lose_inode_write();
  append_and_checkpoint(kUnaffectedNode, "2");
  ASSERT_OK(cluster.stop_all_nodes());
  ASSERT_GE(disk.release_writes(), 3);
  ASSERT_EQ(get_error_code(get_node(kUnaffectedNode).start()), kErrorCorrupt);
  ASSERT_OK(run_repair());
  restart_node(kUnaffectedNode);
  EXPECT_EQ(get_node(kUnaffectedNode).read_file("/file"), "012");
}

TEST_F(QuarantineTest, RepairFindsRedirectedSectorsWithAndWithoutAView) {
  lose_inode_write();
  append_and_checkpoint(kUnaffectedNode, "2");
  ASSERT_OK(cluster.stop_all_nodes());
  for (const size_t erased_size : {size_t{0}, 2 * kViewCopySize}) {
    disk.write_image(superblock.get_view_offset(0), Bytes(erased_size));
    const Result<RepairReport> report = run_repair();
    ASSERT_OK(report);
    EXPECT_TRUE(report->before.is_clean()) << report->to_string();
  }
  restart_node(kUnaffectedNode);
  EXPECT_EQ(get_node(kUnaffectedNode).read_file("/file"), "012");
}

TEST_F(QuarantineTest, StartsAgainIfTheCopyHomeIsLost) {
  lose_inode_write();
  append_and_checkpoint(kUnaffectedNode, "2");
  disk.release_writes();
  hold_write(kCoordinator, PathFailure::kDiskLoss, select_inode());
  kill_node_with_held_write();
  append_and_checkpoint(kUnaffectedNode, "3");
  cluster.advance_clock(1min);
  expect_file_content("0123");
}

// The smallest volume has no spare region.
class SmallVolumeTest : public testing::Test, public LateWriteCluster {
 public:
  SmallVolumeTest() : LateWriteCluster({.disk = {.size = 64 * kMiB, .sector_size = 4096}}) {}

  InodeId preallocate_file(const std::string& path) {
    SimulatedNode& writer = get_node(kWriter);
    const InodeId id = writer.create_file(path).value();
    EXPECT_OK(writer.run_task(
        writer.get_mount().change_range(id, {.size = 128 * kKiB, .allocates_space = true})));
    return id;
  }

  SimulatedNode& unaffected_node = get_node(kUnaffectedNode);
};

TEST_F(SmallVolumeTest, ReplayWithoutSpareSpaceWaitsAndEndsNoQuarantine) {
  lose_inode_write();
  append_and_checkpoint(kUnaffectedNode, "2");
  exhaust_spare_space();
  cluster.advance_clock(30min);
  EXPECT_EQ(unaffected_node.get_status().view->recoveries.size(), 1);
  EXPECT_TRUE(unaffected_node.get_daemon().has_damaged_log());
  EXPECT_GT(disk.release_writes(), 0);
  cluster.advance_clock(31min);
  EXPECT_FALSE(get_quarantine().is_exhausted);
  ASSERT_OK(cluster.run_fsck());
  restart_node(kUnaffectedNode);
  EXPECT_EQ(unaffected_node.read_file("/file"), "012");
}

TEST_F(SmallVolumeTest, RepeatedKillsDelayTheFailedNodeInsteadOfTheMembers) {
  SimulatedNode& writer = get_node(kWriter);
  Result<> admission;
  for (int round = 0; admission; ++round) {
    ASSERT_LT(round, 100);
    ASSERT_OK(change_many_files());
    writer.kill();
    ASSERT_OK(cluster.wait_until_stable());
    admission = cluster.get_simulator().run_task(writer.get_process(), writer.run_start(), 5min);
  }
  EXPECT_THAT(admission.error().message, testing::HasSubstr("end-quarantine"));
  ASSERT_OK(get_node(kCoordinator).write_file("/file", "new"));
  get_node(kCoordinator).kill();
  EXPECT_EQ(unaffected_node.read_file("/file"), "new");
  cluster.advance_clock(2 * kQuarantineDuration);
  EXPECT_OK(writer.start());
  EXPECT_OK(cluster.run_fsck());
}

TEST_F(SmallVolumeTest, OperatorEndsTheWaitForSpareSpace) {
  get_node(kWriter).kill();
  exhaust_spare_space();
  ASSERT_OK(end_quarantine(unaffected_node));
  ASSERT_OK(cluster.wait_until_stable());
  EXPECT_TRUE(get_quarantine().redirections.empty());
  EXPECT_OK(cluster.run_fsck());
}

TEST_F(SmallVolumeTest, ColdStartWithoutSpareSpaceNeedsTheOperator) {
  get_node(kWriter).kill();
  exhaust_spare_space();
  cluster.kill_all_nodes();
  EXPECT_EQ(get_error_code(unaffected_node.start()), ENOSPC);
  unaffected_node.get_options().mount.ends_quarantine = true;
  ASSERT_OK(unaffected_node.start());
  EXPECT_EQ(unaffected_node.read_file("/file"), "0");
  EXPECT_OK(cluster.run_fsck());
}

TEST_F(SmallVolumeTest, FullVolumeUsesWithheldBlocksOnlyAfterTheQuarantine) {
  const uint64_t free_count = unaffected_node.get_space_usage().value().free_blocks;
  lose_data_write(file);
  EXPECT_EQ(unaffected_node.get_space_usage().value().free_blocks, free_count);
  fill_volume(kUnaffectedNode);
  EXPECT_LT(unaffected_node.get_space_usage().value().free_blocks, 2 * kMiB / kBlockSize);
  EXPECT_GT(disk.release_writes(), 0);
  EXPECT_TRUE(get_node(kCoordinator).read_file("/full") == expected_contents["/full"]);
  cluster.advance_clock(kQuarantineDuration);
  EXPECT_OK(unaffected_node.write_file("/rest", std::string(256 * kKiB, 'r')));
  EXPECT_OK(cluster.run_fsck());
}

TEST_F(SmallVolumeTest, FailureWithholdsNoBlocksThatWereJustFreed) {
  SimulatedNode& writer = get_node(kWriter);
  ASSERT_OK(writer.write_file("/large", std::string(16 * kMiB, 'l')));
  const InodeId id = writer.open_file("/large").value();
  ASSERT_OK(writer.unlink_file("/large"));
  fill_volume(kUnaffectedNode);
  writer.close_file(id);
  cluster.advance_clock(100ms);
  ASSERT_OK(writer.unlink_file("/file"));  // Commits the removal of the orphan too.
  writer.kill();
  cluster.advance_clock(60s);
  EXPECT_OK(unaffected_node.write_file("/new", std::string(14 * kMiB, 'n')));
  EXPECT_OK(cluster.run_fsck());
}

TEST_F(SmallVolumeTest, WriteInPlaceOfAFencedNodeUndoesNoLaterOne) {
  const InodeId id = preallocate_file("/preallocated");
  fill_volume(kUnaffectedNode);
  lose_data_write(id);
  const std::string& content = expected_contents["/preallocated"] = std::string(128 * kKiB, 'p');
  ASSERT_OK(unaffected_node.open_file("/preallocated"));
  ASSERT_OK(unaffected_node.write_data(id, 0, content));
  expect_intact_volume();
}

TEST_F(SmallVolumeTest, OverwriteOnAFullVolumeLeavesTheBlocksOfARepeatedWrite) {
  hold_write(kWriter, PathFailure::kFailover, is_marked_data);
  ASSERT_OK(get_node(kWriter).write_data(file, 0, make_marked_data()));
  fill_volume(kUnaffectedNode);
  const std::string content(make_marked_data().size(), 'o');
  ASSERT_OK(get_node(kWriter).write_data(file, 0, content));
  expect_file_content(content);
}

TEST_F(SmallVolumeTest, FullVolumeAllowsARemovalAfterAllNodesFailWithBorrowedBlocks) {
  const std::string content(kMiB, 'o');
  ASSERT_OK(get_node(kWriter).write_data(file, 0, content));
  fill_volume(kUnaffectedNode);
  for (const size_t index : {kCoordinator, kWriter, kUnaffectedNode}) {
    ASSERT_OK(get_node(index).open_file("/file"));
    ASSERT_OK(get_node(index).write_data(file, 0, content.substr(0, kMiB >> index)));
  }
  cluster.kill_all_nodes();
  restart_node(kUnaffectedNode);
  ASSERT_OK(unaffected_node.unlink_file("/full"));
  cluster.advance_clock(60s);
  EXPECT_OK(unaffected_node.write_file("/new", std::string(8 * kMiB, 'n')));
  EXPECT_OK(cluster.run_fsck());
}

TEST(QuarantineCapacityTest, LastMembersTakeTheSlotsWhoseTablesWereSpareSpace) {
  SimulatedCluster cluster({.node_count = 8, .disk = {.size = 64 * kMiB, .sector_size = 4096}});
  SimulatedNode& node = cluster.get_node(kWriter);
  ASSERT_OK(cluster.get_node(kCoordinator).start());
  const auto is_in_table = [&](const Redirection& redirection) {
    return redirection.location >= cluster.get_superblock().get_log_offset(0);
  };
  size_t directory_count = 0;
  ASSERT_OK(node.start());
  while (std::ranges::none_of(node.get_status().view->quarantine.redirections, is_in_table)) {
    for (int index = 0; index < 20; ++index) {
      ASSERT_OK(node.create_directory(fmt::format("/{}", directory_count++)));
    }
    node.kill();
    ASSERT_OK(cluster.wait_until_stable());
    ASSERT_OK(node.start());
  }
  cluster.advance_clock((2 * kQuarantineDuration) + 1min);
  ASSERT_OK(cluster.start_all_nodes());
  EXPECT_EQ(cluster.get_node(7).list_directory("/").value().size(), directory_count);
  EXPECT_OK(cluster.get_node(7).write_file("/file", "data"));
  EXPECT_OK(cluster.run_fsck());
}

class QuarantineColdStartTest : public testing::TestWithParam<uint64_t>, public LateWriteCluster {
 public:
  QuarantineColdStartTest() : LateWriteCluster({.node_count = 8, .seed = GetParam()}) {}
};

INSTANTIATE_TEST_SUITE_P(Seed, QuarantineColdStartTest, testing::Range<uint64_t>(1, 7));

// One redirection has the adjacent slot headers. The first replay to write its header repeats that
// write, and so has them moved again while the writes of the other replays are pending.
TEST_P(QuarantineColdStartTest, MoveWaitsForTheWritesOfOtherReplays) {
  for (size_t index = 0; index < cluster.get_node_count(); ++index) {
    const std::string path = fmt::format("/own{}", index);
    ASSERT_OK(get_node(index).write_file(path, expected_contents[path] = make_marked_data()));
  }
  cluster.kill_all_nodes();
  std::set<uint64_t> written_offsets;  // The first write to spare space is a copy.
  hold_write(kCoordinator, PathFailure::kFailover, [&](uint64_t offset, ByteSpan data) {
    const bool is_copy = !written_offsets.contains(offset);
    for (size_t position = 0; position < data.size(); position += superblock.sector_size) {
      written_offsets.insert(offset + position);
    }
    const Result<Metadata> sector =
        decode_metadata(data, superblock.volume_id, peek_home_offset(data));
    return !is_copy && sector && sector->type == MetadataType::kSlotHeader;
  });
  get_node(kCoordinator).set_write_delay({superblock.get_slot_header_offset(0), 1s});
  ASSERT_OK(get_node(kCoordinator).start());
  get_node(kCoordinator).set_write_delay({});
  expect_intact_volume();
}

}  // namespace
}  // namespace rollfs
