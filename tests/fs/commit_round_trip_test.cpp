// The data of a write reaches the disk within its log entry, or else before it.
#include "base/block_hash.h"
#include "fs/filesystem_fixture.h"
#include "rpc/protocol_version.h"
#include "wal/log_headers.h"
#include "wal/mirrored_ring.h"

namespace rollfs {
namespace {

class CommitRoundTripTest : public FilesystemTest {
 protected:
  // The file is large enough to have an extent node.
  void create_file(ProtocolVersion protocol) {
    start_cluster({.node_count = 2, .initial_protocol = protocol});
    file_ = require_value(get_node(0).create_file("/file"));
    ASSERT_OK(get_node(0).write_data(file_, 0, generate_data(kMiB, 1)));
    cluster_->advance_clock(3s);
  }

  int64_t count_round_trips_per_write() {
    constexpr Duration kLatency = 10ms;
    constexpr int64_t kWriteCount = 200;  // Spans several checkpoints.
    cluster_->get_disk().set_latency(kLatency, 0ms);
    Duration max_duration{};
    for (int64_t index = 0; index < kWriteCount; ++index) {
      const Duration start_time = cluster_->get_simulator().get_elapsed_time();
      EXPECT_OK(get_node(0).write_data(file_, 2 * index * kBlockSize, block_));
      max_duration =
          std::max(max_duration, cluster_->get_simulator().get_elapsed_time() - start_time);
    }
    return max_duration / kLatency;
  }

  // Gives the only entry of the log of `slot` the form of release 1.3.0.
  void add_block_hashes(SlotIndex slot, const std::set<BlockNumber>& blocks) {
    const Superblock& superblock = cluster_->get_superblock();
    SimulatedProcess& tool = cluster_->get_tool_process();
    const auto device = cluster_->get_disk().open_device(tool);
    const LogLocation log{tool.get_environment().loop, *device, superblock, slot};
    Simulator& simulator = cluster_->get_simulator();
    const LogHeader header = require_value(simulator.run_task(tool, read_log_header(log))).header;
    RingContents ring = require_value(
        simulator.run_task(tool, read_mirrored_ring(log, header, LogScan::kWholeRing)));
    ASSERT_EQ(ring.entries.size(), 1);
    LogEntry& entry = ring.entries.front();
    entry.parity.resize(superblock.sector_size);
    for (const BlockNumber block : blocks) {
      const Bytes content = cluster_->get_disk().read_image(block * kBlockSize, kBlockSize);
      entry.hashed_blocks.push_back(
          {block, {compute_block_hash(content, superblock.get_checksum_seed())}});
      add_to_parity(entry.parity, content);
    }
    std::vector<DiskWrite> writes;
    add_mirrored_ring_writes(
        writes, log, header.tail_position,
        Buffer::copy_from(encode_log_sectors(encode_unpadded_log_entry(entry, superblock),
                                             header.tail_position, header, superblock, slot)));
    for (const DiskWrite& write : writes) {
      cluster_->get_disk().write_image(write.offset, write.data.front().get_span());
    }
  }

  InodeId file_;
  std::string block_ = generate_data(kBlockSize, 2);
};

TEST_F(CommitRoundTripTest, WriteTakesOne) {
  create_file(kProtocol14);
  EXPECT_EQ(count_round_trips_per_write(), 1);
}

TEST_F(CommitRoundTripTest, WriteTakesTwoInProtocol13) {
  create_file(kProtocol13);
  EXPECT_EQ(count_round_trips_per_write(), 2);
}

TEST_F(CommitRoundTripTest, ReplayAndCheckRestoreTheDroppedBlocksOfTheLastWrite) {
  create_file(kProtocol14);
  SectorFaults& faults = cluster_->get_disk().get_sector_faults();
  faults.set_dropped_writes([&](uint64_t offset, ByteSpan /*data*/) {
    return cluster_->get_superblock().is_valid_block_range(offset / kBlockSize, 1);
  });
  ASSERT_OK(get_node(0).write_data(file_, 0, block_));
  faults.clear_faults();
  cluster_->kill_all_nodes();
  SimulatedProcess& tool = cluster_->get_tool_process();
  const auto device = cluster_->get_disk().open_device(tool);
  const FsckReport report = require_value(cluster_->get_simulator().run_task(
      tool, check_volume(tool.get_environment(), *device, {}, /*verifies_data=*/true)));
  EXPECT_TRUE(report.is_clean()) << report.to_string();
  ASSERT_OK(cluster_->start_all_nodes());
  file_ = require_value(get_node(1).open_file("/file"));
  EXPECT_TRUE(has_content(get_node(1).read_data(file_, 0, kBlockSize), block_));
}

TEST_F(CommitRoundTripTest, ReplayAndCheckRebuildADamagedSectorOfTheLastHashedWrite) {
  create_file(kProtocol13);
  SectorFaults& faults = cluster_->get_disk().get_sector_faults();
  for (const uint64_t index : {0, 1}) {                   // The data, and the extent node.
    ASSERT_OK(get_node(0).write_data(file_, 0, block_));  // Fills the pool.
    cluster_->advance_clock(3s);
    std::set<BlockNumber> blocks;
    faults.set_dropped_writes([&](uint64_t offset, ByteSpan data) {
      for (uint64_t position = offset; position < offset + data.size(); position += kBlockSize) {
        if (cluster_->get_superblock().is_valid_block_range(position / kBlockSize, 1)) {
          blocks.insert(position / kBlockSize);
        }
      }
      return false;
    });
    const std::string data = generate_data(kBlockSize, index);
    EXPECT_OK(get_node(0).write_data(file_, 0, data));
    faults.clear_faults();
    const SlotIndex slot = get_node(0).get_status().id.value().slot;
    cluster_->kill_all_nodes();
    ASSERT_EQ(blocks.size(), 2);
    ASSERT_NO_FATAL_FAILURE(add_block_hashes(slot, blocks));
    const BlockNumber block = index == 0 ? *blocks.begin() : *blocks.rbegin();
    cluster_->get_disk().write_image(block * kBlockSize, as_bytes("damaged!"));
    EXPECT_OK(cluster_->run_fsck());
    ASSERT_OK(cluster_->start_all_nodes());
    file_ = require_value(get_node(0).open_file("/file"));
    EXPECT_TRUE(has_content(get_node(0).read_data(file_, 0, kBlockSize), data));
  }
  EXPECT_GE(probes_.get_count("wal.data_sector_rebuilt"), 4);
}

}  // namespace
}  // namespace rollfs
