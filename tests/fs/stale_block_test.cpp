// A metadata block whose write was lost, so that it has the valid content of its previous use.
#include "format/xattrs.h"
#include "fs/damage_fixture.h"

namespace rollfs {
namespace {

class StaleBlockTest : public DamagedVolumeTest {
 protected:
  void replace_block(BlockNumber block, const Metadata& content) {
    ASSERT_NE(block, 0);
    ASSERT_OK(cluster_->run_fsck());
    Bytes bytes(kBlockSize);
    encode_metadata(content, cluster_->get_superblock().volume_id, block * kBlockSize, bytes);
    get_disk().write_image(block * kBlockSize, bytes);
    EXPECT_THAT(stop_and_check_volume().to_string(), testing::HasSubstr("checksum"));
    ASSERT_OK(cluster_->start_all_nodes());
  }
};

TEST_F(StaleBlockTest, AttributesOfAnotherFileAreRefused) {
  start_cluster();
  SimulatedNode& node = get_node(0);
  const InodeId file = require_value(node.create_file("/file"));
  ASSERT_OK(node.run_task(node.get_mount().change_xattr(file, {"user.owner", "this file"})));
  replace_block(read_inode_record(file).fields.xattr_block,
                encode_xattrs({{"user.owner", "another file"}}));
  ASSERT_OK(node.open_file("/file"));
  EXPECT_EQ(get_error_code(node.run_task(node.get_mount().read_xattrs(file))), kErrorCorrupt);
}

TEST_F(StaleBlockTest, NamesOfAnotherBucketAreRefused) {
  start_cluster();
  for (const char letter : {'a', 'b', 'c'}) {
    ASSERT_OK(get_node(0).write_file("/" + std::string(kMaxNameLength, letter), ""));
  }
  const Superblock& layout = cluster_->get_superblock();
  const uint64_t offset =
      layout.get_record_offset(read_directory_index(kRootInode).root.extents.front().value);
  const Metadata record = require_value(
      decode_metadata(get_disk().read_image(offset, layout.sector_size), layout.volume_id, offset));
  replace_block(require_value(decode_bucket(record, layout)).block, {MetadataType::kBucketBlock});
  EXPECT_EQ(get_error_code(get_node(1).list_directory("/")), kErrorCorrupt);
}

}  // namespace
}  // namespace rollfs
