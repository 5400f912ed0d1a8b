// The bytes of docs/design/disk-format.md, field by field. A failure means that the format has
// changed. The checksums and hashes come from independent implementations of CRC32C and
// SipHash-2-4.
#include "format/acl.h"
#include "format/format_fixture.h"
#include "format/system_files.h"
#include "format/xattrs.h"
#include "fs/directory/bucket_value.h"
#include "support/golden_versions.h"
#include "support/hex.h"

namespace rollfs {
namespace {

using GoldenBytesTest = FormatTest;

// Ignores spaces, and appends zeros up to `minimum_size`.
Bytes decode_hex(std::string_view text, size_t minimum_size = 0) {
  Bytes bytes = parse_hex(text);
  bytes.resize(std::max(bytes.size(), minimum_size));
  return bytes;
}

Bytes join_bytes(Bytes first, ByteSpan second) {
  append_bytes(first, second);
  return first;
}

TEST_F(GoldenBytesTest, Superblock) {
  const Bytes golden = decode_hex(
      "726f6c6c6673000a 32105041 01000000 0000000000000000 0000000000000000 8877665544332211 "
      "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa "
      "000102030405060708090a0b0c0d0e0f 0000004000000000 00020000 08000000 0000100000000000 "
      "0000100000000000 0400000000000000 003f000000000000 9df3000000000000",
      4096);
  EXPECT_EQ(encode_superblock(superblock_), golden);
  EXPECT_EQ(require_value(decode_superblock(golden)), superblock_);
}

TEST_F(GoldenBytesTest, SuperblockOfFormat2) {
  superblock_.has_format_2 = superblock_.is_converting = true;
  superblock_.device_identity = 0x41;
  superblock_.has_unverified_data = true;
  superblock_.system_inodes = {0x43, 0x44};
  const Bytes bytes = encode_superblock(superblock_);
  EXPECT_EQ(bytes.at(16), std::byte{0xe0});
  EXPECT_EQ(Bytes(bytes.begin() + 144, bytes.begin() + 512),
            decode_hex("4100000000000000 4300000000000000 44", 368));
  EXPECT_EQ(require_value(decode_superblock(bytes)), superblock_);
}

TEST_F(GoldenBytesTest, Addresses) {
  EXPECT_EQ(superblock_.get_view_offset(1), 0x81000);
  EXPECT_EQ(superblock_.get_heartbeat_offset(1), 0x101200);
  EXPECT_EQ(superblock_.get_slot_header_offset(1), 0x102200);
  EXPECT_EQ(superblock_.get_log_offset(1), 0x400000);
  EXPECT_EQ(get_log_ring_offset(superblock_, 1), 0x401000);
  EXPECT_EQ(superblock_.get_slot_table_offset(1), 0x500000);
  EXPECT_EQ(superblock_.get_group_offset(0), 0x1200000);
  EXPECT_EQ(superblock_.get_group_offset(1), 0x10d80000);
  EXPECT_EQ(superblock_.get_bitmap_offset(0, UnitKind::kRecord, 1), 0x1200400);
  EXPECT_EQ(superblock_.get_bitmap_offset(0, UnitKind::kBlock, 0), 0x1200c00);
  EXPECT_EQ(superblock_.get_record_offset(1), 0x1203200);
  EXPECT_EQ(superblock_.get_first_unit(0, UnitKind::kBlock), 6627);
}

TEST_F(GoldenBytesTest, Envelope) {
  const Bytes golden =
      decode_hex("c581d0c9 0800 0200 8877665544332211 0032200100000000 0201000000000000 abcd", 512);
  Bytes sector(512, std::byte{0xff});
  encode_metadata(metadata_, superblock_.volume_id, 0x1203200, sector);
  EXPECT_EQ(sector, golden);
  EXPECT_EQ(require_value(decode_metadata(golden, superblock_.volume_id, 0x1203200)), metadata_);
}

TEST_F(GoldenBytesTest, MetadataTypes) {
  using enum MetadataType;
  uint16_t expected_value = 0;
  for (const MetadataType type :
       {kUnwritten, kHeartbeat, kLogHeader, kSlotHeader, kSlotTable, kGroupHeader, kBitmap,
        kFreeRecord, kInode, kDirectoryIndex, kDirectoryBucket, kDirectoryTimes, kExtentNode,
        kBucketBlock, kXattrBlock}) {
    EXPECT_EQ(static_cast<uint16_t>(type), expected_value++);
  }
}

TEST_F(GoldenBytesTest, ExtentsWithChecksums) {
  const Bytes golden = decode_hex(
      "0000 0200 0200000000000000 02000040 0020000000000000 11000000 12000000 "
      "0500000000000000 01000000 0320000000000000");
  EXPECT_EQ(encode_node(checksummed_leaf_), golden);
  EXPECT_EQ(require_value(decode_extent_node(golden, TreeKind::kFile, superblock_)),
            checksummed_leaf_);
}

// The low half of the hash that BlockHashTest expects.
TEST_F(GoldenBytesTest, BlockChecksum) {
  Bytes block(kBlockSize);
  std::ranges::generate(block,
                        [index = 0]() mutable { return static_cast<std::byte>(index++ % 251); });
  superblock_.volume_id = 0x0123456789abcdef;
  EXPECT_EQ(compute_block_checksum(block, superblock_), 0xe81ca59c);
}

TEST_F(GoldenBytesTest, DamageList) {
  const Bytes golden = decode_hex(
      "1100000000000000 12000000 1300000000000000 1400000000000000 1500000000000000 "
      "1600000000000000 2100000000000000 22000000 02000000 03000000 2f61 626164");
  EXPECT_EQ(encode_damage_list(damage_list_), golden);
  EXPECT_EQ(require_value(decode_damage_list(golden)), damage_list_);
}

TEST_F(GoldenBytesTest, ScrubState) {
  const Bytes golden = decode_hex(
      "01 02 0500 0600000000000000 0000100000000000 2100000000000000 22000000 "
      "2300000000000000 24000000 3100000000000000 3200000000000000 3300000000000000 "
      "3400000000000000 3500000000000000 3600000000000000 4100000000000000 "
      "4300000000000000 44000000 4000000000000000 4200000000000000");
  EXPECT_EQ(encode_scrub_state(scrub_state_), golden);
  EXPECT_EQ(require_value(decode_scrub_state(golden)), scrub_state_);
}

TEST_F(GoldenBytesTest, ExtentNode) {
  const Bytes golden = decode_hex(
      "0100 0200 0000000000000000 01000000 0020000000000000 "
      "3000000000000000 01000000 0120000000000000");
  EXPECT_EQ(encode_node(node_), golden);
  EXPECT_EQ(require_value(decode_extent_node(golden, TreeKind::kFile, superblock_)), node_);
}

TEST_F(GoldenBytesTest, UnwrittenExtentAndItsFlags) {
  const Bytes golden = decode_hex("0000 0100 0200000000000000 03000080 0020000000000000");
  const ExtentNode node{.extents = {{2, 3, 0x2000, true}}};
  EXPECT_EQ(encode_node(node), golden);
  EXPECT_EQ(require_value(decode_extent_node(golden, TreeKind::kFile, superblock_)), node);
  EXPECT_EQ(encode_inode({.hole_keeps_blocks = true}, {}).at(24), std::byte{4});
  EXPECT_EQ(encode_superblock({.has_unwritten_extents = true}).at(16), std::byte{4});
}

TEST_F(GoldenBytesTest, InodeOfFormat2) {
  const InodeRecord inode{{.mode = S_IFREG,
                           .has_format_2 = true,
                           .is_system_file = true,
                           .is_sealed = true,
                           .seals_on_close = true,
                           .is_converted = true,
                           .write_intent = 0x41,
                           .data_version = 0x42,
                           .xattr_checksum = 0x43,
                           .project_id = 0x44,
                           .last_parent = 0x45,
                           .first_deferred_offset = 0x46,
                           .history = {0x47, 0x48}},
                          inode_.root};
  const Bytes golden = join_bytes(
      decode_hex("00000000 00800000 00000000 00000000 00000000 42000000 d01c0000", 116),
      decode_hex("4800000000 470000 44000000 41000000 43000000 4500000000 46000000000000 "
                 "0000 0100 0200000000000000 03000000 0020000000000000"));
  EXPECT_EQ(encode_inode(inode.fields, inode.root), golden);
  EXPECT_EQ(encode_inode({.has_format_2 = true, .is_project_root = true}, {}).at(25),
            std::byte{0x10});
  EXPECT_EQ(encode_inode({.has_format_2 = true, .has_mapped_holes = true}, {}).at(26),
            std::byte{1});
  EXPECT_EQ(require_value(decode_inode(wrap_payload(MetadataType::kInode, golden), superblock_)),
            inode);
}

TEST_F(GoldenBytesTest, FullRootIsCompactInFormat2) {
  InodeRecord inode{{.mode = S_IFREG, .has_format_2 = true}};
  Bytes golden =
      join_bytes(decode_hex("00000000 00800000 00000000 00000000 00000000 00000000 30000000", 148),
                 decode_hex("0000 1200"));
  for (uint64_t index = 0; index < get_inode_root_capacity(superblock_); ++index) {
    inode.root.extents.push_back({(uint64_t{3} << 48) + index, 1, 0x2000, true});
    append_bytes(golden, decode_hex(fmt::format("{:02x}000000000003 01000080 0020000000", index)));
  }
  EXPECT_LE(golden.size(), superblock_.get_payload_capacity());
  EXPECT_EQ(encode_inode(inode.fields, inode.root), golden);
  EXPECT_EQ(require_value(decode_inode(wrap_payload(MetadataType::kInode, golden), superblock_)),
            inode);
}

TEST_F(GoldenBytesTest, HistoryOfDirectoryRecords) {
  using enum MetadataType;
  const RecordHistory history{.epoch = 0x47, .previous = 0x48};
  const Bytes golden = decode_hex("4800000000 470000");

  index_.fields.history = history;
  const Bytes index = encode_directory_index(index_.fields, index_.root);
  EXPECT_EQ(Bytes(index.begin() + 60, index.begin() + 68), golden);
  EXPECT_EQ(decode_directory_index(wrap_payload(kDirectoryIndex, index), superblock_), index_);

  const Bytes times = join_bytes(encode_directory_times(times_), golden);
  times_.history = history;
  EXPECT_EQ(encode_directory_times(times_), times);
  EXPECT_EQ(decode_directory_times(wrap_payload(kDirectoryTimes, times)), times_);

  for (const auto& [bucket, text] : std::vector<std::pair<BucketRecord, std::string_view>>{
           {{.directory = 1, .inline_entries = decode_hex("abcd"), .history = history},
            "01000000000000 01 4800000000 470000 abcd"},
           {{.directory = 1, .block = 0x2000, .checksum = 0x49},
            "0100000000000000 0020000000000000 49000000"},
           {{.directory = 1, .block = 0x2000, .history = history},
            "01000000000000 02 4800000000 470000 0020000000000000"}}) {
    EXPECT_EQ(encode_bucket(bucket), decode_hex(text));
    EXPECT_EQ(decode_bucket(wrap_payload(kDirectoryBucket, decode_hex(text)), superblock_), bucket);
  }
}

TEST_F(GoldenBytesTest, SystemFiles) {
  const SystemRecord record{{{}, {0x2000, 0x41}}};
  const Bytes golden_record = decode_hex("0000000000000000 00000000 0020000000000000 41", 96);
  EXPECT_EQ(encode_system_record(record), golden_record);
  EXPECT_EQ(decode_system_record({MetadataType{16}, 0, golden_record}, superblock_), record);

  const SystemBlock block{{0x2001, 0x42}, decode_hex("abcd")};
  const Bytes golden_block = decode_hex("0120000000000000 42000000 abcd");
  EXPECT_EQ(encode_system_block(block), golden_block);
  EXPECT_EQ(decode_system_block({MetadataType{17}, 0, golden_block}, superblock_), block);
}

TEST_F(GoldenBytesTest, GroupHeaderOfFormat2) {
  Bytes bitmap(2 * superblock_.get_payload_capacity());
  bitmap.back() = std::byte{0x80};  // Its CRC32C differs from that of zeros by the polynomial.
  const Bytes golden =
      join_bytes(join_bytes(encode_group_header(group_), decode_hex("4100000000000000 01", 204)),
                 decode_hex("00000000 68b2e288", 192));  // 3 * 0x82f63b78
  group_.change_count = 0x41;
  group_.has_copy = true;
  group_.get_summary(UnitKind::kBlock).sums =
      compute_bitmap_sums(bitmap, UnitKind::kBlock, superblock_);
  EXPECT_EQ(encode_group_header(group_), golden);
  EXPECT_EQ(decode_group_header({MetadataType::kGroupHeader, 0, golden}, superblock_), group_);
  EXPECT_EQ(get_header_copy_offset(superblock_, 0), superblock_.get_record_offset(0x3eff));
}

TEST_F(GoldenBytesTest, Inode) {
  const Bytes golden = decode_hex(
      "11000000 ed410000 01000000 12000000 13000000 14000000 01000000 1500000000000000 "
      "0300000000000000 feffffffffffffff 21000000 2200000000000000 23000000 "
      "2400000000000000 25000000 3100000000000000 3200000000000000 33000000 "
      "00000000000000000000000000000000 0000 0100 0200000000000000 03000000 0020000000000000");
  EXPECT_EQ(encode_inode(inode_.fields, inode_.root), golden);
  EXPECT_EQ(require_value(decode_inode(wrap_payload(MetadataType::kInode, golden), superblock_)),
            inode_);
}

TEST_F(GoldenBytesTest, InodeWithUnfinishedHoleAndXattrs) {
  const Bytes golden = decode_hex(
      "00000000 00800000 00000000 00000000 00000000 00000000 00000000 0000000000000000 "
      "0000000000000000 0000000000000000 00000000 0000000000000000 00000000 "
      "0000000000000000 00000000 3100000000000000 3200000000000000 00000000 "
      "0020000000000000 0000000000000000 0000 0000");
  const InodeRecord inode{
      {.mode = S_IFREG, .hole_begin = 0x31, .hole_end = 0x32, .xattr_block = 0x2000}};
  EXPECT_EQ(encode_inode(inode.fields, inode.root), golden);
  EXPECT_EQ(require_value(decode_inode(wrap_payload(MetadataType::kInode, golden), superblock_)),
            inode);
}

TEST_F(GoldenBytesTest, InodeWithDataLossAndTransactionOwner) {
  Bytes golden = decode_hex(
      "00000000 00800000 00000000 00000000 00000000 00000000 00000000 0000000000000000 "
      "0000000000000000 0000000000000000 00000000 0000000000000000 00000000 "
      "0000000000000000 00000000 0000000000000000 0000000000000000 07300100 "
      "0000000000000000 0500 110000000012 0000 0000");
  for (const DataLoss loss : {DataLoss::kUnreported, DataLoss::kTruncated}) {
    golden[25] = loss == DataLoss::kUnreported ? std::byte{1} : std::byte{2};
    const InodeRecord inode{{.mode = S_IFREG,
                             .data_loss = loss,
                             .owners = {{5, 0x120000000011}, make_member_tag({6, 0x13})}}};
    EXPECT_EQ(encode_inode(inode.fields, inode.root), golden);
    EXPECT_EQ(require_value(decode_inode(wrap_payload(MetadataType::kInode, golden), superblock_)),
              inode);
  }
}

TEST_F(GoldenBytesTest, InodeWithReclaimTime) {
  const InodeRecord inode{{.mode = S_IFREG, .reclaim_time = WrappingTime(0x1112)}};
  const Bytes bytes = encode_inode(inode.fields, inode.root);
  EXPECT_EQ(Bytes(bytes.begin() + 24, bytes.begin() + 28), decode_hex("08001211"));
  EXPECT_EQ(require_value(decode_inode(wrap_payload(MetadataType::kInode, bytes), superblock_)),
            inode);
}

TEST_F(GoldenBytesTest, XattrBlock) {
  const Metadata golden = wrap_payload(
      MetadataType::kXattrBlock, decode_hex("06 0200 757365722e61 7879 06 0000 757365722e62"));
  const Xattrs xattrs{{"user.a", "xy"}, {"user.b", ""}};
  EXPECT_EQ(encode_xattrs(xattrs), golden);
  EXPECT_EQ(require_value(decode_xattrs(golden)), xattrs);
}

TEST_F(GoldenBytesTest, Acl) {
  const Bytes golden = decode_hex(
      "02000000 0100 0600 ffffffff 0200 0700 11000000 0400 0100 ffffffff 1000 0500 ffffffff "
      "2000 0400 ffffffff");
  const Acl acl = require_value(Acl::decode(as_text(golden)));
  EXPECT_EQ(acl.get_permissions(), 0654);
  EXPECT_EQ(acl.encode(), as_text(golden));
}

TEST_F(GoldenBytesTest, AclFeature) {
  superblock_.has_acls = true;
  const Bytes bytes = encode_superblock(superblock_);
  EXPECT_EQ(Bytes(bytes.begin() + 16, bytes.begin() + 24), decode_hex("0100000000000000"));
  EXPECT_EQ(require_value(decode_superblock(bytes)), superblock_);
}

TEST_F(GoldenBytesTest, DirectoryIndex) {
  Bytes golden = decode_hex(
      "1100000000000000 01000000 1200000000000000 13000000 2100000000000000 22000000 "
      "2300000000000000 24000000 3100000000000000 0500 0200 00000000000000000000000000000000 "
      "0000 0100 0000000000000000 00000080 4100000000000000");
  for (const bool is_removed : {false, true}) {
    index_.fields.is_removed = is_removed;
    golden[8] = is_removed ? std::byte{3} : std::byte{1};
    EXPECT_EQ(encode_directory_index(index_.fields, index_.root), golden);
    const Metadata metadata = wrap_payload(MetadataType::kDirectoryIndex, golden);
    EXPECT_EQ(require_value(decode_directory_index(metadata, superblock_)), index_);
  }
}

TEST_F(GoldenBytesTest, NameHash) {
  EXPECT_EQ(hash_name("a", superblock_), 0x2ba3e8e9a71148ca);
  EXPECT_EQ(get_hash_key(0x2ba3e8e9a71148ca), 0x15d1f474);
}

TEST_F(GoldenBytesTest, BucketEntries) {
  const Bytes golden =
      decode_hex("1000000000000000 11000000 08 01 61 2000000000000000 21000000 04 02 6263");
  EXPECT_EQ(encode_bucket_entries(entries_), golden);
  EXPECT_EQ(require_value(decode_bucket_entries(golden, superblock_)), entries_);
}

TEST_F(GoldenBytesTest, Bucket) {
  const auto expect_encoding = [&](const BucketRecord& bucket, const Bytes& golden) {
    EXPECT_EQ(encode_bucket(bucket), golden);
    const Metadata metadata = wrap_payload(MetadataType::kDirectoryBucket, golden);
    EXPECT_EQ(require_value(decode_bucket(metadata, superblock_)), bucket);
  };
  expect_encoding({0x11, 0x2000}, decode_hex("1100000000000000 0020000000000000"));
  expect_encoding({0x11, 0, decode_hex("abcd")},
                  decode_hex("1100000000000000 0000000000000000 abcd"));
}

TEST_F(GoldenBytesTest, DirectoryTimes) {
  const Bytes golden =
      decode_hex("1100000000000000 2100000000000000 22000000 0500 2300000000000000 24000000");
  EXPECT_EQ(encode_directory_times(times_), golden);
  EXPECT_EQ(
      require_value(decode_directory_times(wrap_payload(MetadataType::kDirectoryTimes, golden))),
      times_);
}

TEST_F(GoldenBytesTest, BucketLockValue) {
  const BucketValue value{.bucket_epoch = 0x11, .version = 0x12, .entries = Bytes()};
  const LockValue encoded = encode_bucket_value(value);
  EXPECT_EQ(Bytes(encoded.begin(), encoded.end()),
            decode_hex("01 01 1100000000000000 1200000000000000", 64));
  EXPECT_EQ(decode_bucket_value(encoded), value);
  EXPECT_EQ(decode_bucket_value(LockValue{}), std::nullopt);
  EXPECT_EQ(decode_bucket_value(LockValue{std::byte{3}}), std::nullopt);
}

TEST_F(GoldenBytesTest, BucketLockValueWithEntries) {
  const BucketValue value{.bucket_epoch = 0x11, .version = 0x12, .entries = decode_hex("aabbcc")};
  const LockValue encoded = encode_bucket_value(value);
  EXPECT_EQ(Bytes(encoded.begin(), encoded.end()),
            decode_hex("02 03 1100000000000000 1200000000000000 aabbcc", 64));
  EXPECT_EQ(decode_bucket_value(encoded), value);
  EXPECT_EQ(decode_bucket_value(LockValue{std::byte{2}, std::byte{47}}), std::nullopt);
}

TEST_F(GoldenBytesTest, GroupHeader) {
  const Bytes golden =
      decode_hex("1100000000000000 02000000 01000000 1200000000000000 04000000 03000000");
  EXPECT_EQ(encode_group_header(group_), golden);
  const Metadata metadata = wrap_payload(MetadataType::kGroupHeader, golden);
  EXPECT_EQ(require_value(decode_group_header(metadata, superblock_)), group_);
}

TEST_F(GoldenBytesTest, Bitmap) {
  Bytes bitmap(2);
  flip_bit(bitmap, 0);
  flip_bit(bitmap, 14);
  EXPECT_EQ(bitmap, decode_hex("01 40"));
  EXPECT_TRUE(test_bit(bitmap, 14));
  EXPECT_FALSE(test_bit(bitmap, 9));
}

TEST_F(GoldenBytesTest, SlotHeader) {
  const Bytes golden =
      decode_hex("feffffffffffffff 1100000000000000 1200000000000000 13000000 14000000");
  EXPECT_EQ(encode_slot_header(slot_header_), golden);
  const Metadata metadata = wrap_payload(MetadataType::kSlotHeader, golden);
  EXPECT_EQ(require_value(decode_slot_header(metadata, superblock_)), slot_header_);
}

TEST_F(GoldenBytesTest, SlotTable) {
  const Bytes golden = decode_hex(
      "01000000 11000000 0020000000000000 00000000 00000000 0000000000000000 "
      "02000000 00000000 2100000000000000 03000000 32000000 3100000000000000 "
      "04000000 42000000 4100000000000000");
  slot_entries_.resize(30);
  EXPECT_EQ(encode_slot_sector(slot_entries_), golden);
  const Metadata metadata = wrap_payload(MetadataType::kSlotTable, golden);
  EXPECT_EQ(require_value(decode_slot_sector(metadata, superblock_)), slot_entries_);
}

TEST_F(GoldenBytesTest, LogHeader) {
  const Bytes golden = decode_hex("1100000000000000 0012000000000000 1300000000000000");
  EXPECT_EQ(encode_log_header(log_header_), golden);
  const Metadata metadata = wrap_payload(MetadataType::kLogHeader, golden);
  EXPECT_EQ(require_value(decode_log_header(metadata, superblock_)), log_header_);
}

TEST_F(GoldenBytesTest, LogEntry) {
  constexpr std::array<std::string_view, kGoldenVersions.size()> kChecksums{
      "a08dda57", "a490f34b", "a8b7886f", "acaaa173", "b0f97e27"};
  for (size_t index = 0; index < kGoldenVersions.size(); ++index) {
    log_entry_.protocol_version = kGoldenVersions.at(index).version;
    const Bytes golden = decode_hex(
        fmt::format(
            "{} 5a000000 8877665544332211 1100000000000000 1300000000000000 1200000000000000 "
            "{} 01000000 01000000 0032200100000000 0201000000000000 0800 0200 abcd "
            "0020000000000000 03000000 11223344",
            kChecksums.at(index), kGoldenVersions.at(index).hex),
        512);
    EXPECT_EQ(encode_log_entry(log_entry_, superblock_), golden);
    const auto decoded = require_value(decode_log_entry(golden, log_entry_.log_id, superblock_));
    ASSERT_TRUE(decoded);
    EXPECT_EQ(decoded->entry, log_entry_);
    EXPECT_EQ(decoded->encoded_size, 512);
  }
}

}  // namespace
}  // namespace rollfs
