// Damaged metadata gives an error for what it describes, and leaves the rest of the volume usable.
#include "format/group.h"
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

// The parameter is the offset of the damaged byte: in the volume identifier or in the payload.
class DamageTest : public FilesystemTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2});
    require_value(get_node(0).write_file("/intact", "data"));
    require_value(get_node(0).create_directory("/directory"));
    directory_ = require_value(get_node(0).open_file("/directory"));
    file_ = require_value(get_node(0).create_file("/directory/file"));
    for (uint64_t index = 0; index < 30; ++index) {
      require_value(get_node(0).write_data(file_, 2 * index * kBlockSize, "x"));
    }
  }

  void flip_bit(uint64_t offset) {
    Bytes byte = cluster_->get_disk().read_image(offset + GetParam(), 1);
    byte.front() ^= std::byte{0x10};
    cluster_->get_disk().write_image(offset + GetParam(), byte);
    expects_clean_volume_ = false;
  }

  void damage_sector(uint64_t offset) {
    require_value(cluster_->run_fsck());
    flip_bit(offset);
    require_value(cluster_->start_all_nodes());
  }

  void damage_record(RecordNumber number) {
    damage_sector(cluster_->get_superblock().get_record_offset(number));
  }

  void damage_group_header_and_copy(GroupIndex group) {
    const Superblock& superblock = cluster_->get_superblock();
    require_value(cluster_->run_fsck());
    flip_bit(get_header_copy_offset(superblock, group));
    flip_bit(superblock.get_group_offset(group));
    require_value(cluster_->start_all_nodes());
  }

  void expect_rest_usable() {
    EXPECT_TRUE(has_content(get_node(1).read_file("/intact"), "data"));
    for (size_t index = 0; index < 2; ++index) {
      EXPECT_OK(get_node(index).write_file("/new", "new data"));
      EXPECT_TRUE(has_content(get_node(1 - index).read_file("/new"), "new data"));
      EXPECT_EQ(get_node(index).get_status().rejoin_count, 0);
    }
    ASSERT_OK(cluster_->stop_all_nodes());
    EXPECT_FALSE(require_value(cluster_->check_volume()).is_clean());
  }

  InodeId directory_;
  InodeId file_;
};

INSTANTIATE_TEST_SUITE_P(Offsets, DamageTest, testing::Values(8, 40));

TEST_P(DamageTest, Inode) {
  require_value(get_node(0).link_file("/directory/file", "/link"));
  damage_record(file_.number);
  const auto read_record = [&] {
    const Superblock& superblock = cluster_->get_superblock();
    return cluster_->get_disk().read_image(superblock.get_record_offset(file_.number),
                                           superblock.sector_size);
  };
  const Bytes damaged_record = read_record();
  EXPECT_EQ(get_error_code(get_node(0).read_file("/directory/file")), kErrorCorrupt);
  EXPECT_EQ(get_error_code(get_node(0).get_attributes("/directory/file")), kErrorCorrupt);
  EXPECT_EQ(require_value(get_node(0).list_directory("/directory")).size(), 1);
  EXPECT_OK(get_node(1).unlink_file("/directory/file"));
  EXPECT_EQ(get_error_code(get_node(0).get_attributes("/directory/file")), ENOENT);
  EXPECT_OK(get_node(0).remove_directory("/directory"));
  EXPECT_EQ(get_error_code(get_node(1).read_file("/link")), kErrorCorrupt);
  expect_rest_usable();
  // The link count is unknown, so the record must stay allocated, where fsck reads it.
  EXPECT_EQ(read_record(), damaged_record);
  EXPECT_THAT(require_value(cluster_->check_volume()).problems,
              testing::Contains(testing::StartsWith(fmt::format("record {}: ", file_.number))));
}

TEST_P(DamageTest, ExtentNode) {
  damage_sector(read_inode_record(file_).root.extents.front().value * kBlockSize);
  EXPECT_EQ(get_error_code(get_node(0).read_file("/directory/file")), kErrorCorrupt);
  EXPECT_OK(get_node(1).unlink_file("/directory/file"));
  expect_rest_usable();
}

TEST_P(DamageTest, DirectoryIndex) {
  damage_record(read_inode_record(directory_).fields.index_record);
  EXPECT_EQ(get_error_code(get_node(0).list_directory("/directory")), kErrorCorrupt);
  expect_rest_usable();
}

TEST_P(DamageTest, NeighborOfAFullBucket) {
  const auto make_path = [](int index) { return fmt::format("/directory/{:0250}", index); };
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(get_node(0).write_file(make_path(index), ""));
  }
  share_directory("/directory");
  damage_record(read_directory_index(directory_).root.extents.back().value);
  for (int index = 20; index < 100; ++index) {
    const int lookup_code = get_error_code(get_node(0).get_attributes(make_path(index)));
    EXPECT_EQ(get_error_code(get_node(0).write_file(make_path(index), "")),
              lookup_code == ENOENT ? 0 : kErrorCorrupt);
  }
  expect_rest_usable();
}

TEST_P(DamageTest, Bucket) {
  damage_record(read_directory_index(directory_).root.extents.front().value);
  EXPECT_EQ(get_error_code(get_node(0).create_file("/directory/new")), kErrorCorrupt);
  EXPECT_EQ(get_error_code(get_node(1).remove_directory("/directory")), kErrorCorrupt);
  expect_rest_usable();
}

TEST_P(DamageTest, GroupHeader) {
  damage_group_header_and_copy(0);
  expect_rest_usable();
}

TEST_P(DamageTest, GroupHeaderOfBlocksThatAreFreed) {
  const Superblock& superblock = cluster_->get_superblock();
  const BlockNumber block = read_inode_record(file_).root.extents.front().value;
  damage_group_header_and_copy(superblock.get_group_of(UnitKind::kBlock, block));
  EXPECT_OK(get_node(1).unlink_file("/directory/file"));
  expect_rest_usable();
}

}  // namespace
}  // namespace rollfs
