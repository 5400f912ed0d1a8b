// The bytes of record copies, birth epochs and dead lists. See docs/design/disk-format.md.
#include "format/dead_list.h"
#include "format/extent_root.h"
#include "format/format_fixture.h"
#include "format/record_copy.h"
#include "fs/directory/bucket_value.h"
#include "fs/directory/directory_times_value.h"
#include "support/hex.h"

namespace rollfs {
namespace {

using SnapshotLayoutTest = FormatTest;

Metadata make_bucket(RecordHistory history) {
  return {MetadataType::kDirectoryBucket, 0, encode_bucket({.directory = 1, .history = history})};
}

TEST_F(SnapshotLayoutTest, CopyHasItsOriginInPlaceOfTheDirectory) {
  Metadata copy = make_record_copy(0x41, make_bucket({2, 0x42}));
  EXPECT_EQ(copy,
            (Metadata{MetadataType{21}, 0, parse_hex("41000000000000 01 4200000000 020000")}));
  set_previous_copy(copy, 0x43);
  EXPECT_EQ(open_record_copy(0x41, make_bucket({3, 9}), copy), make_bucket({2, 0x43}));
}

TEST_F(SnapshotLayoutTest, EveryTypeOfRecordSurvivesItsCopy) {
  const auto make_records = [this](RecordHistory history) -> std::vector<Metadata> {
    inode_.fields.has_format_2 = true;
    inode_.fields.history = index_.fields.history = times_.history = history;
    return {{MetadataType::kInode, 0, encode_inode(inode_.fields, inode_.root)},
            {MetadataType::kDirectoryIndex, 0, encode_directory_index(index_.fields, index_.root)},
            {MetadataType::kDirectoryTimes, 0, encode_directory_times(times_)},
            {MetadataType::kDirectoryBucket, 0,
             encode_bucket({.directory = 1, .block = 0x2000, .history = history})}};
  };
  const std::vector<Metadata> newer = make_records({5, 9});
  for (const RecordHistory history : {RecordHistory{}, RecordHistory{4, 8}}) {
    const std::vector<Metadata> older = make_records(history);
    for (size_t index = 0; index < older.size(); ++index) {
      const Metadata copy = make_record_copy(0x41, older[index]);
      EXPECT_EQ(get_record_history(copy), history);
      EXPECT_EQ(open_record_copy(0x41, newer[index], copy), older[index]);
    }
  }
}

TEST_F(SnapshotLayoutTest, LinkToAReusedRecordIsStale) {
  const Metadata head = make_bucket({3, 9});
  for (const Metadata& target :
       {Metadata{MetadataType::kFreeRecord}, Metadata{MetadataType::kInodeCopy},
        make_bucket({2, 0}), make_record_copy(0x42, make_bucket({2, 0})),
        make_record_copy(0x41, head)}) {
    EXPECT_EQ(open_record_copy(0x41, head, target), std::nullopt);
  }
}

TEST_F(SnapshotLayoutTest, BirthEpochIsInTheUpperBitsOfEachBlockNumber) {
  const ExtentNode node{.extents = {{.length = 1, .value = 0x2000, .birth_epoch = 0x41}}};
  Bytes bytes;
  append_extent_node(bytes, node);
  EXPECT_EQ(bytes, parse_hex("0000 0100 0000000000000000 01000000 0020000000 410000"));
  EXPECT_EQ(decode_extent_node(bytes, TreeKind::kFile, superblock_), node);

  const BucketRecord bucket{.directory = 1, .block = 0x2000, .history = {2}, .birth_epoch = 2};
  bytes = parse_hex("01000000000000 02 0000000000 020000 0020000000 020000");
  EXPECT_EQ(encode_bucket(bucket), bytes);
  EXPECT_EQ(decode_bucket({MetadataType::kDirectoryBucket, 0, bytes}, superblock_), bucket);
}

TEST_F(SnapshotLayoutTest, RootWithBirthEpochsIsNotCompact) {
  InodeRecord inode{
      {.mode = S_IFREG, .xattr_block = 0x2001, .has_format_2 = true, .xattr_birth_epoch = 3}};
  for (uint64_t key = 0; key < 17; ++key) {
    inode.root.extents.push_back({.key = key, .length = 1, .value = 0x2000, .birth_epoch = 2});
  }
  EXPECT_GT(get_encoded_size(inode.root.extents),
            get_max_root_size(inode.root, TreeKind::kFile, superblock_));
  EXPECT_EQ(
      decode_inode({MetadataType::kInode, 0, encode_inode(inode.fields, inode.root)}, superblock_),
      inode);
}

TEST_F(SnapshotLayoutTest, DeadList) {
  const DeadListPage page{{0x2001, 0x41},
                          {{SlotEntryKind::kRetainedBlocks, 0x2000, 7, {2, 3}},
                           {SlotEntryKind::kPruneRequest, 0x42, 0, {4, 5}},
                           {SlotEntryKind::kRetainedRecord, 0x43, 0, {6, 6}}}};
  const Metadata block{MetadataType{17}, 0,
                       parse_hex("0120000000000000 41000000 10 020000 07000000 0020000000 030000 "
                                 "11 040000 00000000 4200000000 050000 "
                                 "12 060000 00000000 4300000000 060000")};
  EXPECT_EQ(encode_dead_list_page(page), block);
  EXPECT_EQ(decode_dead_list_page(block, superblock_), page);
  EXPECT_FALSE(decode_dead_list_page(
      encode_dead_list_page({{}, {{SlotEntryKind::kFreeBlocks, 0x2000, 7}}}), superblock_));

  const DeadListIndex index{1, {{2, {{0x2001, 0x41}, 7, 3}}}};
  const Bytes bytes =
      parse_hex("01000000 02000000 41000000 0120000000000000 0700000000000000 0300000000000000");
  EXPECT_EQ(encode_dead_list_index(index), bytes);
  EXPECT_EQ(decode_dead_list_index(bytes, superblock_), index);
  EXPECT_FALSE(decode_dead_list_index(ByteSpan(bytes).first(bytes.size() - 1), superblock_));
}

TEST_F(SnapshotLayoutTest, LockValuesCarryTheHistory) {
  const BucketValue bucket{1, 2, Bytes(BucketValue::kMaxEntriesSize, std::byte{7}), {3, 4}};
  EXPECT_EQ(decode_bucket_value(encode_bucket_value(bucket)), bucket);
  times_.history = {3, 4};
  const Metadata home{MetadataType::kDirectoryTimes, 2, encode_directory_times(times_)};
  EXPECT_EQ(decode_directory_times_value(encode_directory_times_value({1, home}))
                .value_or(DirectoryTimesValue{})
                .home,
            home);
}

}  // namespace
}  // namespace rollfs
