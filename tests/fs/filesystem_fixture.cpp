#include "fs/filesystem_fixture.h"

#include "sim/seeded_random.h"

namespace rollfs {

std::string generate_data(size_t size, uint64_t seed) {
  std::string data(size, '\0');
  SeededRandom(seed).fill_bytes(std::as_writable_bytes(std::span(data)));
  std::ranges::replace(data, '\0', '\1');
  return data;
}

testing::AssertionResult has_content(const Result<std::string>& actual, std::string_view expected) {
  if (!actual) {
    return is_success(actual);
  }
  if (*actual == expected) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure()
         << "read " << actual->size() << " bytes, expected " << expected.size()
         << "; the first difference is at offset "
         << std::ranges::mismatch(*actual, expected).in1 - actual->begin();
}

void FilesystemTest::start_cluster(const SimulatedClusterOptions& options) {
  seed_ = options.seed;
  cluster_.emplace(options);
  require_value(cluster_->start_all_nodes());
  require_value(cluster_->wait_until_stable());
}

void FilesystemTest::TearDown() {
  if (cluster_ && expects_clean_volume_ && !HasFailure()) {
    EXPECT_OK(cluster_->run_fsck());
  }
  EXPECT_FALSE(HasFailure()) << "seed " << seed_;
}

void FilesystemTest::kill_node(size_t index) {
  get_node(index).kill();
  require_value(cluster_->wait_until_stable());
}

void FilesystemTest::crash_and_restart_cluster() {
  cluster_->kill_all_nodes();
  cluster_->get_disk().inject_power_loss();
  require_value(cluster_->start_all_nodes());
  require_value(cluster_->wait_until_stable());
}

FreeSpace FilesystemTest::get_free_space(size_t node_index) {
  cluster_->advance_clock(500ms);  // The usage of other nodes lags.
  const SpaceUsage usage = require_value(get_node(node_index).get_space_usage());
  return {usage.free_blocks, usage.free_inodes};
}

testing::AssertionResult FilesystemTest::wait_for_free_space(size_t node_index,
                                                             FreeSpace expected) {
  if (cluster_->wait_until([&] { return get_free_space(node_index) == expected; },
                           kReclaimTimeout)) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << testing::PrintToString(get_free_space(node_index))
                                     << " are free, expected " << testing::PrintToString(expected);
}

uint64_t FilesystemTest::count_lock_messages() {
  uint64_t message_count = 0;
  for (size_t index = 0; index < cluster_->get_node_count(); ++index) {
    message_count += get_node(index).get_status().locks.messages_sent;
  }
  return message_count;
}

Metadata FilesystemTest::read_record(RecordNumber number) {
  cluster_->advance_clock(2s);
  const Superblock& superblock = cluster_->get_superblock();
  const uint64_t offset = superblock.get_record_offset(number);
  return require_value(
      decode_metadata(cluster_->get_disk().read_image(offset, superblock.sector_size),
                      superblock.volume_id, offset));
}

InodeRecord FilesystemTest::read_inode_record(InodeId id) {
  return require_value(decode_inode(read_record(id.number), cluster_->get_superblock()));
}

DirectoryIndexRecord FilesystemTest::read_directory_index(InodeId id) {
  const Metadata index = read_record(read_inode_record(id).fields.index_record);
  return require_value(decode_directory_index(index, cluster_->get_superblock()));
}

std::vector<Extent> FilesystemTest::read_leaf_extents(const ExtentNode& node, TreeKind kind) {
  if (node.level == 0) {
    return node.extents;
  }
  const Superblock& superblock = cluster_->get_superblock();
  std::vector<Extent> extents;
  for (const Extent& reference : node.extents) {
    const uint64_t offset = reference.value * kBlockSize;
    const Metadata block = require_value(decode_metadata(
        cluster_->get_disk().read_image(offset, kBlockSize), superblock.volume_id, offset));
    const ExtentNode child = require_value(decode_extent_node(block.payload, kind, superblock));
    std::ranges::copy(read_leaf_extents(child, kind), std::back_inserter(extents));
  }
  return extents;
}

void FilesystemTest::share_directory(const std::string& path) {
  const ProbeCounter probes;
  for (size_t turn = 0; turn < 16 && probes.get_count("fs.directory_shared") == 0; ++turn) {
    SimulatedNode& node = get_node(turn % cluster_->get_node_count());
    require_value(node.write_file(path + "/turn", ""));
    require_value(node.unlink_file(path + "/turn"));
  }
  ASSERT_EQ(probes.get_count("fs.directory_shared"), 1);
}

}  // namespace rollfs
