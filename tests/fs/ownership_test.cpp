// Records and data that reach a reader in messages while the disk has them only in a log.
#include "filesystem_fixture.h"
#include "fs/open_files/open_file_codec.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

class OwnershipTest : public SeededFilesystemTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 4, .seed = GetParam()});
    ASSERT_OK(get_node(0).create_directory("/shared"));
    share_directory("/shared");
    for (int count = 0; count < 3; ++count) {
      for (const size_t index : {2, 1}) {
        const InodeId file = require_value(get_node(index).create_file("/shared/local"));
        ASSERT_OK(get_node(index).unlink_file("/shared/local"));
        get_node(index).close_file(file);
      }
      pass_scratch_file();
    }
    cluster_->advance_clock(3s);
  }

  InodeId open_for_reading(size_t index, std::string_view path) {
    SimulatedNode& node = get_node(index);
    const InodeId file = require_value(node.get_attributes(path)).id;
    const InodeId directory = require_value(node.open_file("/shared"));
    require_value(
        node.run_task(node.get_mount().lookup(directory, path.substr(path.rfind('/') + 1))));
    require_value(node.run_task(node.get_mount().open_descriptor(file, DescriptorMode::kRead)));
    node.get_mount().record_open(file);
    return file;
  }

  // Node 1 creates a scratch file, which node 2 opens before the unlink and the write.
  InodeId write_scratch_file() {
    const InodeId file = require_value(get_node(1).create_file("/shared/file"));
    open_for_reading(2, "/shared/file");
    require_value(get_node(1).unlink_file("/shared/file"));
    require_value(get_node(1).write_data(file, 0, data_));
    return file;
  }

  void pass_scratch_file() {
    const InodeId file = write_scratch_file();
    get_node(1).close_file(file);
    EXPECT_TRUE(has_content(get_node(2).read_data(file, 0, kMiB), data_));
    get_node(2).get_mount().close_descriptors(file);
    get_node(2).close_file(file);
    cluster_->advance_clock(10ms);
  }

  // Unlike read_record(), this waits for no checkpoint.
  Metadata read_home(RecordNumber number) {
    const Superblock& superblock = cluster_->get_superblock();
    const uint64_t offset = superblock.get_record_offset(number);
    return require_value(
        decode_metadata(cluster_->get_disk().read_image(offset, superblock.sector_size),
                        superblock.volume_id, offset));
  }

  const std::string data_ = generate_data(20'000, 1);
};

INSTANTIATE_TEST_SUITE_P(Seed, OwnershipTest, testing::Range<uint64_t>(1, 9),
                         testing::PrintToStringParamName());

TEST_P(OwnershipTest, ScratchFileReachesItsReaderInMessages) {
  const ProbeCounter probes;
  pass_scratch_file();
  EXPECT_EQ(probes.get_count("fs.name_ownership_retained"), 1);
  EXPECT_EQ(probes.get_count("fs.inode_ownership_retained"), 2);
  EXPECT_EQ(probes.get_count("fs.pushed_data_used"), 1);
  EXPECT_GT(probes_.get_count("dlm.update_request_lowered"), 0);
}

TEST_P(OwnershipTest, OverlappingCreatorsExposeNoScratchFile) {
  const ProbeCounter probes;
  constexpr int kRoundCount = 24;
  for (int round = 0; round < kRoundCount; ++round) {
    const InodeId first = require_value(get_node(1).create_file("/shared/file"));
    ASSERT_EQ(get_error_code(get_node(2).open_file("/shared/other")), ENOENT);
    const InodeId second = require_value(get_node(2).create_file("/shared/other"));
    ASSERT_OK(get_node(2).unlink_file("/shared/other"));
    ASSERT_OK(get_node(1).unlink_file("/shared/file"));
    get_node(1).close_file(first);
    get_node(2).close_file(second);
    cluster_->advance_clock(100ms);
  }
  EXPECT_EQ(probes.get_count("fs.name_ownership_retained"), 0);
  EXPECT_EQ(probes.get_count("fs.pending_name_inserted"), 0);
  EXPECT_EQ(probes.get_count("fs.pending_name_added"), 2 * kRoundCount);
}

TEST_P(OwnershipTest, RecordsAreAtHomeBeforeAnotherNodeHasThemExclusively) {
  const InodeId directory = require_value(get_node(2).open_file("/shared"));
  const std::vector<Extent> buckets = read_directory_index(directory).root.extents;
  const auto is_name_at_home = [&] {
    return std::ranges::any_of(buckets, [&](const Extent& bucket) {
      return as_text(read_home(bucket.value).payload).find("fresh") != std::string_view::npos;
    });
  };
  const ProbeCounter probes;
  ASSERT_OK(get_node(1).open_file("/shared"));
  ASSERT_OK(
      get_node(1).run_task(get_node(1).get_mount().create(directory, "old", {.mode = S_IFREG})));
  // The name enters its bucket, which the second rename then keeps in EX.
  ASSERT_OK(get_node(1).rename_file("/shared/old", "/shared/old"));
  ASSERT_OK(get_node(1).rename_file("/shared/old", "/shared/fresh"));
  const InodeId file = require_value(get_node(2).open_file("/shared/fresh"));
  ASSERT_EQ(probes.get_count("fs.bucket_ownership_retained"), 1);
  ASSERT_FALSE(is_name_at_home());
  ASSERT_NE(read_home(file.number).type, MetadataType::kInode);

  // Both calls take their lock in EX and change nothing.
  Filesystem& mount = get_node(2).get_mount();
  ASSERT_OK(get_node(2).run_task(mount.write(file, 0, {}, {})));
  EXPECT_EQ(read_home(file.number).type, MetadataType::kInode);
  ASSERT_EQ(get_error_code(get_node(2).remove_directory("/shared/fresh")), ENOTDIR);
  EXPECT_TRUE(is_name_at_home());
}

TEST_P(OwnershipTest, IgnoresAPushThatALaterWriteHasOutdated) {
  const InodeId file = write_scratch_file();
  const std::string new_data = generate_data(data_.size(), 2);
  ASSERT_OK(get_node(1).write_data(file, 0, new_data));
  EXPECT_TRUE(has_content(get_node(2).read_data(file, 0, kMiB), new_data));
  EXPECT_EQ(probes_.get_count("fs.pushed_data_outdated"), 1);
}

TEST_P(OwnershipTest, NameThatAnotherNodeHasSeenSurvivesACrashOfAllNodes) {
  const InodeId file = require_value(get_node(1).create_file("/shared/file"));
  ASSERT_OK(get_node(2).get_attributes("/shared/file"));
  crash_and_restart_cluster();
  EXPECT_EQ(require_value(get_node(3).get_attributes("/shared/file")).id, file);
}

// The seeds vary the masters of the two locks. The second victim takes their values with it.
TEST_P(OwnershipTest, NewReaderSeesTheStateOfADeadOwner) {
  const InodeId file = require_value(get_node(1).create_file("/shared/file"));
  ASSERT_OK(get_node(1).write_data(file, 0, data_));
  ASSERT_TRUE(has_content(get_node(2).read_file("/shared/file"), data_));
  get_node(1).kill();
  get_node(2).kill();
  EXPECT_TRUE(has_content(get_node(3).read_file("/shared/file"), data_));
  ASSERT_OK(cluster_->wait_until_stable());
}

TEST_P(OwnershipTest, ReplayOfAFormerOwnerKeepsTheChangeOfTheNextWriter) {
  const InodeId file = require_value(get_node(1).create_file("/shared/file"));
  open_for_reading(2, "/shared/file");
  ASSERT_OK(get_node(2).write_data(file, 0, data_));
  ASSERT_OK(get_node(2).rename_file("/shared/file", "/shared/renamed"));
  get_node(1).kill();
  kill_node(2);
  EXPECT_EQ(get_error_code(get_node(3).get_attributes("/shared/file")), ENOENT);
  EXPECT_TRUE(has_content(get_node(3).read_file("/shared/renamed"), data_));
}

TEST_P(OwnershipTest, OwnerEndsWithARollbackOrALiveUpgrade) {
  ASSERT_OK(get_node(1).write_file("/shared/file", data_));
  ASSERT_OK(get_node(2).get_attributes("/shared/file"));
  ASSERT_OK(GetParam() % 2 == 0 ? get_node(0).change_version(kProtocol13) : get_node(1).upgrade());
  EXPECT_TRUE(has_content(get_node(3).read_file("/shared/file"), data_));
  ASSERT_OK(get_node(2).unlink_file("/shared/file"));
}

TEST(DataPushCodecTest, EncodesTheDocumentedBytesAndRejectsPartialBlocks) {
  const OpenFileMessage message{kProtocol13, 0, DataPush{{5, 6}, 9, 2, true, Bytes(kBlockSize)}};
  Bytes bytes = encode_open_file_message(message);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(ByteSpan(bytes).first(bytes.size() - kBlockSize), "")),
            "01000300040000000000000000"
            "050000000000000006000000"
            "0900000000000000020000000000000001");
  EXPECT_EQ(require_value(decode_open_file_message(bytes)), message);
  bytes.pop_back();
  EXPECT_EQ(get_error_code(decode_open_file_message(bytes)), EPROTO);
}

}  // namespace
}  // namespace rollfs
