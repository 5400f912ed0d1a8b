// Plants one kind of damage per test in a volume that a real node has written.
#include <sys/stat.h>

#include "format/acl.h"
#include "format/log_entry.h"
#include "format/xattrs.h"
#include "fsck/volume_editor.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/acl_value.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using Entries = std::vector<BucketEntry>;

constexpr uint64_t kFragmentCount = 40;
constexpr uint64_t kLargeDirectoryEntryCount = 60;

class DamageTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(create_files());
    ASSERT_OK(cluster_.run_fsck());
  }

  Result<> create_files() {
    SimulatedNode& node = cluster_.get_node(0);
    TRY(node.start());
    for (const std::string_view path : {"/small", "/large", "/parent", "/parent/child"}) {
      TRY(node.create_directory(path));
    }
    TRY(node.write_file("/small/file", std::string(2 * kBlockSize, 'f')));
    TRY(node.write_file("/other", "other"));
    TRY(node.link_file("/other", "/other-link"));
    TRY(node.create_symlink("/symlink", "other"));
    for (uint64_t index = 0; index < kLargeDirectoryEntryCount; ++index) {
      TRY(node.write_file(fmt::format("/large/{:0200}", index), ""));
    }
    fragmented_ = TRY(node.create_file("/fragmented"));
    for (uint64_t index = 0; index < kFragmentCount; ++index) {
      TRY(node.write_data(fragmented_, 2 * index * kBlockSize, "fragment"));
    }
    small_ = TRY(node.open_file("/small"));
    large_ = TRY(node.open_file("/large"));
    parent_ = TRY(node.open_file("/parent"));
    child_ = TRY(node.open_file("/parent/child"));
    file_ = TRY(node.open_file("/small/file"));
    other_ = TRY(node.open_file("/other"));
    symlink_ = TRY(node.open_file("/symlink"));
    return {};
  }

  FsckReport expect_problem(std::string_view text) {
    FsckReport report = cluster_.check_volume().value();
    EXPECT_FALSE(report.is_clean());
    EXPECT_THAT(report.problems, testing::Contains(testing::HasSubstr(std::string(text))));
    return report;
  }

  BlockNumber get_first_block(InodeId id) {
    return editor_.read_inode(id.number).root.extents.at(0).value;
  }
  RecordNumber get_first_bucket(InodeId id) {
    return editor_.read_index(id.number).root.extents.at(0).value;
  }
  // Both are free, and in the first bitmap sector.
  BlockNumber get_free_block() { return superblock_.get_first_unit(0, UnitKind::kBlock) + 3000; }
  static RecordNumber get_free_record() { return 3000; }

  void remove_links_of_file() {
    editor_.edit_entries(small_.number, [](Entries& entries) { entries.clear(); });
    editor_.edit_inode(file_.number, [](InodeRecord& inode) { inode.fields.link_count = 0; });
  }

  struct Location {
    uint64_t offset = 0;
    size_t size = 0;
  };

  // Returns one sector or block of each type that the volume has.
  std::vector<Location> list_metadata() {
    const size_t sector_size = superblock_.sector_size;
    std::vector<Location> locations = {
        {superblock_.get_log_offset(1), sector_size},
        {superblock_.get_slot_header_offset(0), sector_size},
        {superblock_.get_slot_table_offset(0), sector_size},
        {superblock_.get_group_offset(0), sector_size},
        {superblock_.get_bitmap_offset(0, UnitKind::kRecord, 0), sector_size},
        {superblock_.get_bitmap_offset(0, UnitKind::kBlock, 0), sector_size},
        {get_first_block(fragmented_) * kBlockSize, kBlockSize},
        {editor_.read_bucket(get_first_bucket(large_)).block * kBlockSize, kBlockSize}};
    for (const RecordNumber record :
         {kRootInode.number, file_.number, fragmented_.number, child_.number,
          editor_.read_inode(large_.number).fields.index_record, get_first_bucket(large_),
          get_first_bucket(parent_)}) {
      locations.push_back({superblock_.get_record_offset(record), sector_size});
    }
    return locations;
  }

  SimulatedCluster cluster_{{.node_count = 1}};
  const Superblock& superblock_ = cluster_.get_superblock();
  VolumeEditor editor_{cluster_.get_disk(), superblock_};
  InodeId small_, large_, parent_, child_, file_, other_, symlink_, fragmented_;
};

TEST_F(DamageTest, FindsUnlistedHole) {
  editor_.edit_inode(file_.number, [](InodeRecord& inode) { inode.fields.hole_end = 1; });
  expect_problem("no slot table lists its unfinished hole");
  editor_.edit_inode(file_.number, [](InodeRecord& inode) { inode.fields.hole_begin = 2; });
  expect_problem("hole [2, 1)");
}

TEST_F(DamageTest, FindsInvalidXattrs) {
  const BlockNumber block = get_free_block();
  const auto write_xattr = [&](std::string_view name, const std::string& value) {
    editor_.write_metadata(block * kBlockSize, kBlockSize,
                           encode_xattrs({{std::string(name), value}}));
  };
  editor_.edit_inode(file_.number, [&](InodeRecord& inode) { inode.fields.xattr_block = block; });
  write_xattr(kAccessAclXattr, make_user_acl(0111, 5, 7));
  expect_problem("the volume has no ACLs");
  expect_problem("system.posix_acl_access does not match the mode");
  write_xattr(kDefaultAclXattr, make_user_acl(0644, 5, 7));
  expect_problem("system.posix_acl_default does not match the mode");
  write_xattr("name", "value");
  expect_problem("malformed extended attribute");
  editor_.edit_inode(file_.number, [](InodeRecord& inode) { inode.fields.xattr_block = 1; });
  expect_problem("extended attributes in block 1");
}

TEST_F(DamageTest, CountsIntactVolume) {
  const FsckReport report = cluster_.check_volume().value();
  EXPECT_EQ(report.file_count, kLargeDirectoryEntryCount + 4);
  EXPECT_EQ(report.directory_count, 5);
  EXPECT_EQ(report.orphan_count, 0);
  EXPECT_GT(report.used_block_count, kFragmentCount + 4);
}

TEST_F(DamageTest, FindsBadChecksumWrongTypeAndMissingSectorOfEveryKind) {
  for (const auto [offset, size] : list_metadata()) {
    SCOPED_TRACE(offset);
    const Metadata original = editor_.read_metadata(offset, size);
    editor_.flip_payload_bit(offset);
    expect_problem(fmt::format("checksum mismatch at disk offset {}", offset));
    cluster_.get_disk().write_image(offset, Bytes(size));
    expect_problem(fmt::format("no metadata of this volume at disk offset {}", offset));
    editor_.write_metadata(offset, size, {MetadataType::kHeartbeat, 1, original.payload});
    EXPECT_FALSE(cluster_.check_volume().value().is_clean());
    editor_.write_metadata(offset, size, original);
  }
  EXPECT_OK(cluster_.run_fsck());
}

TEST_F(DamageTest, FinishesOnRandomDamageWithValidChecksums) {
  constexpr size_t kTrialCount = 600;
  Random& random = cluster_.get_simulator().get_random();
  const std::vector<Location> locations = list_metadata();
  size_t detected_count = 0;
  for (size_t trial = 0; trial < kTrialCount; ++trial) {
    const auto [offset, size] = locations[trial % locations.size()];
    const Metadata original = editor_.read_metadata(offset, size);
    Metadata damaged = original;
    if (damaged.payload.empty() || random.generate_below(8) == 0) {
      damaged.payload.resize(random.generate_below(superblock_.get_payload_capacity()));
    } else {
      flip_bit(damaged.payload, random.generate_below(damaged.payload.size() * 8));
    }
    editor_.write_metadata(offset, size, damaged);
    const Result<FsckReport> report = cluster_.check_volume();
    ASSERT_OK(report) << "trial " << trial;
    detected_count += report->is_clean() ? 0 : 1;
    editor_.write_metadata(offset, size, original);
  }
  // A change of a timestamp or an owner is no inconsistency.
  EXPECT_GT(detected_count, kTrialCount / 2);
}

TEST_F(DamageTest, FindsUnreachableFile) {
  editor_.edit_entries(small_.number, [](Entries& entries) { entries.clear(); });
  EXPECT_EQ(expect_problem("is unreachable").leaked_record_count, 1);
}

TEST_F(DamageTest, FindsWrongLinkCount) {
  editor_.edit_inode(other_.number, [](InodeRecord& inode) { inode.fields.link_count = 1; });
  EXPECT_EQ(expect_problem("2 directory entries, but its link count is 1").problem_count, 1);
}

TEST_F(DamageTest, FindsEntryOfFreeRecord) {
  editor_.edit_entries(small_.number,
                       [](Entries& entries) { entries.at(0).inode.number = get_free_record(); });
  expect_problem("not an allocated, intact inode");
}

TEST_F(DamageTest, FindsWrongEntryGeneration) {
  editor_.edit_entries(small_.number, [](Entries& entries) { ++entries.at(0).inode.generation; });
  expect_problem("the entry has generation");
}

TEST_F(DamageTest, FindsWrongEntryType) {
  editor_.edit_entries(small_.number, [](Entries& entries) { entries.at(0).file_type = S_IFIFO; });
  EXPECT_EQ(expect_problem("the entry has file type").problem_count, 1);
}

TEST_F(DamageTest, FindsDuplicateName) {
  editor_.edit_entries(small_.number, [](Entries& entries) { entries.push_back(entries.at(0)); });
  expect_problem("malformed directory entry");
}

TEST_F(DamageTest, FindsNameInWrongBucket) {
  editor_.edit_index(large_.number, [](DirectoryIndexRecord& index) {
    std::swap(index.root.extents.at(0).value, index.root.extents.at(1).value);
  });
  expect_problem("is in the wrong bucket");
}

TEST_F(DamageTest, FindsGapBetweenBuckets) {
  editor_.edit_index(small_.number,
                     [](DirectoryIndexRecord& index) { --index.root.extents.at(0).length; });
  expect_problem("do not partition");
}

TEST_F(DamageTest, FindsBucketOfOtherDirectory) {
  editor_.edit_index(child_.number, [&](DirectoryIndexRecord& index) {
    index.root.extents.at(0).value = get_first_bucket(small_);
  });
  expect_problem(fmt::format("belongs to directory {}", small_.number));
  expect_problem("belongs to both");
}

TEST_F(DamageTest, FindsInvalidTimesRecord) {
  editor_.edit_index(small_.number, [&](DirectoryIndexRecord& index) {
    index.fields.times_record = file_.number;
  });
  expect_problem("expected type");
}

TEST_F(DamageTest, FindsWrongParentPointer) {
  editor_.edit_inode(child_.number, [&](InodeRecord& inode) { inode.fields.parent = small_; });
  EXPECT_EQ(expect_problem("its parent pointer is").problem_count, 1);
}

TEST_F(DamageTest, FindsWrongSubdirectoryCountAndRemovalFlag) {
  editor_.edit_index(parent_.number, [](DirectoryIndexRecord& index) {
    index.fields.subdirectory_count = 0;
    index.fields.is_removed = true;
  });
  expect_problem("1 subdirectories, but its index counts 0");
  expect_problem("it is linked, but its index says otherwise");
}

TEST_F(DamageTest, FindsReachableAndDetachedDirectoryCycle) {
  editor_.edit_entries(child_.number, [&](Entries& entries) {
    entries.push_back({.name = "cycle", .inode = parent_, .file_type = S_IFDIR});
  });
  expect_problem("the directory has another entry");
  editor_.edit_entries(kRootInode.number, [](Entries& entries) {
    std::erase_if(entries, [](const BucketEntry& entry) { return entry.name == "parent"; });
  });
  expect_problem(fmt::format("inode {} with link count 1 is unreachable", child_.number));
}

TEST_F(DamageTest, FindsBlockOfTwoFiles) {
  editor_.edit_inode(other_.number, [&](InodeRecord& inode) {
    inode.root.extents.at(0).value = get_first_block(file_) + 1;
  });
  const FsckReport report = expect_problem(
      fmt::format("belongs to both inode {} and inode {}", file_.number, other_.number));
  EXPECT_EQ(report.leaked_block_count, 1);
}

TEST_F(DamageTest, FindsUsedUnitsInSlotTable) {
  editor_.add_slot_entry(3, {SlotEntryKind::kFreeBlocks, get_first_block(file_), 1});
  editor_.add_slot_entry(3, {SlotEntryKind::kFreeRecord, other_.number});
  expect_problem("the table of slot 3");
  expect_problem("lists it as unused, but it is a linked inode");
}

TEST_F(DamageTest, FindsUsedUnitsThatAreFreeInBitmap) {
  editor_.flip_allocation_bit(UnitKind::kBlock, get_first_block(file_) + 1);
  editor_.flip_allocation_bit(UnitKind::kRecord, get_first_bucket(small_));
  expect_problem(fmt::format("block {} belongs to inode {}, but is free",
                             get_first_block(file_) + 1, file_.number));
  expect_problem(fmt::format("record {} belongs to inode {}, but is free", get_first_bucket(small_),
                             small_.number));
}

TEST_F(DamageTest, FindsLeakedUnitsUnlessSlotTableOwnsThem) {
  editor_.flip_allocation_bit(UnitKind::kBlock, get_free_block());
  editor_.flip_allocation_bit(UnitKind::kRecord, get_free_record());
  const FsckReport report = expect_problem(fmt::format("from block {}", get_free_block()));
  EXPECT_EQ(report.leaked_block_count, 1);
  EXPECT_EQ(report.leaked_record_count, 1);

  editor_.add_slot_entry(3, {SlotEntryKind::kFreeBlocks, get_free_block(), 1});
  editor_.add_slot_entry(3, {SlotEntryKind::kFreeRecord, get_free_record()});
  EXPECT_OK(cluster_.run_fsck());
}

TEST_F(DamageTest, FindsWrongGroupCounters) {
  editor_.edit_group_header(0, [](GroupHeader& header) {
    --header.get_summary(UnitKind::kBlock).free_count;
    header.get_summary(UnitKind::kRecord).first_free_sector = 1;
  });
  expect_problem("free blocks, but the header counts");
  expect_problem("a record is free before the first free bitmap sector");
}

TEST_F(DamageTest, FindsWrongSlotCounters) {
  editor_.edit_slot_header(2, [](SlotHeader& header) {
    header = {.used_block_count = 1, .used_record_count = -1, .entry_count = 1};
  });
  expect_problem("blocks, but the slot headers count");
  expect_problem("records, but the slot headers count");
  expect_problem("the table has 0 entries, but the header counts 1");
}

TEST_F(DamageTest, FindsWrongBlockCount) {
  editor_.edit_inode(fragmented_.number, [](InodeRecord& inode) { ++inode.fields.block_count; });
  // The other two are the quota counters of its user and its group.
  EXPECT_EQ(expect_problem("40 blocks, but the block count is 41").problem_count, 3);
}

TEST_F(DamageTest, FindsOverlappingExtentNodes) {
  const uint64_t offset = get_first_block(fragmented_) * kBlockSize;
  Metadata sibling{.type = MetadataType::kExtentNode};
  append_extent_node(sibling.payload, {.extents = {{2, 1, get_first_block(file_)}}});
  ASSERT_EQ(editor_.read_metadata(offset, kBlockSize).type, MetadataType::kExtentNode);
  editor_.write_metadata(get_free_block() * kBlockSize, kBlockSize, sibling);
  editor_.edit_inode(fragmented_.number, [&](InodeRecord& inode) {
    inode.root.extents.insert(inode.root.extents.begin() + 1, {2, 1, get_free_block()});
  });
  expect_problem("overlap at key 2");
}

TEST_F(DamageTest, FindsExtentPastEndUnlessTruncationIsListed) {
  editor_.edit_inode(file_.number, [](InodeRecord& inode) { inode.fields.size = kBlockSize; });
  expect_problem("past the size");
  editor_.edit_inode(file_.number,
                     [](InodeRecord& inode) { inode.fields.has_extents_past_end = true; });
  expect_problem("unfinished truncation");
  editor_.add_slot_entry(3, {SlotEntryKind::kTruncation, file_.number, file_.generation});
  EXPECT_OK(cluster_.run_fsck());
}

TEST_F(DamageTest, FindsSymlinkWithoutTargetAndFifoWithData) {
  editor_.edit_inode(symlink_.number, [](InodeRecord& inode) { inode.root = {}; });
  editor_.edit_inode(file_.number, [](InodeRecord& inode) {
    inode.fields.mode = S_IFIFO;
    inode.fields.size = 0;
  });
  expect_problem("the symbolic link has no target");
  expect_problem("has extents");
}

TEST_F(DamageTest, FindsUnlistedRemainingAndDuplicateOrphan) {
  remove_links_of_file();
  expect_problem("not a listed orphan");
  editor_.add_slot_entry(3, {SlotEntryKind::kOrphan, file_.number, file_.generation});
  const FsckReport report = expect_problem("remains after a clean shutdown");
  EXPECT_EQ(report.orphan_count, 1);
  EXPECT_EQ(report.problem_count, 1);
  editor_.add_slot_entry(4, {SlotEntryKind::kOrphan, file_.number, file_.generation});
  expect_problem("is listed twice");
}

TEST_F(DamageTest, FindsLinkedFileListedAsOrphan) {
  editor_.add_slot_entry(3, {SlotEntryKind::kOrphan, file_.number, file_.generation});
  expect_problem("is not an unlinked inode");
}

TEST_F(DamageTest, FindsOpenLogThatNobodyWillReplay) {
  editor_.write_metadata(
      superblock_.get_log_offset(2), superblock_.sector_size,
      {MetadataType::kLogHeader, 0, encode_log_header({.log_id = 7, .generation = 2})});
  expect_problem("will not have it replayed");
}

}  // namespace
}  // namespace rollfs
