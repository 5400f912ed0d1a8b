// Decoders reject damaged and invalid structures, and no input crashes them.
#include <functional>

#include "base/checksum.h"
#include "format/format_fixture.h"
#include "sim/seeded_random.h"

namespace rollfs {
namespace {

using enum MetadataType;

class ValidationTest : public FormatTest {
 protected:
  // Both make a change look intentional, so that it reaches the checks behind the checksum.
  static Bytes reseal_superblock(Bytes bytes) {
    const Le32 checksum = compute_checksum(ByteSpan(bytes).first(512).subspan(12));
    std::ranges::copy(as_bytes(checksum), bytes.begin() + 8);
    return bytes;
  }

  static Bytes reseal_log_entry(Bytes bytes) {
    const size_t size = ByteReader(ByteSpan(bytes).subspan(4)).read<Le32>();
    const Le32 checksum = compute_checksum(
        ByteSpan(bytes).first(std::clamp<size_t>(size, 4, bytes.size())).subspan(4));
    std::ranges::copy(as_bytes(checksum), bytes.begin());
    return bytes;
  }

  struct PayloadDecoder {
    Metadata sample;
    std::function<int(const Metadata&)> get_decoding_error;
  };

  std::vector<PayloadDecoder> list_payload_decoders() {
    const auto bind_decoder = [this](auto decode) {
      return [this, decode](const Metadata& metadata) {
        return get_error_code(decode(metadata, superblock_));
      };
    };
    const auto decode_child = [](const Metadata& metadata, const Superblock& superblock) {
      return decode_child_node(metadata, {0, 1, 0x2000}, 2, TreeKind::kFile, superblock);
    };
    const auto decode_times = [](const Metadata& metadata, const Superblock& /*superblock*/) {
      return decode_directory_times(metadata);
    };
    const auto decode_entries = [](const Metadata& metadata,
                                   const Superblock& superblock) -> Result<> {
      TRY(check_type(metadata, kBucketBlock));
      TRY(decode_bucket_entries(metadata.payload, superblock));
      return {};
    };
    return {
        {{kInode, 0, encode_inode(inode_.fields, inode_.root)}, bind_decoder(decode_inode)},
        {{kExtentNode, 0, encode_node(node_)}, bind_decoder(decode_child)},
        {{kDirectoryIndex, 0, encode_directory_index(index_.fields, index_.root)},
         bind_decoder(decode_directory_index)},
        {{kDirectoryBucket, 0, encode_bucket({0x11, 0x2000})}, bind_decoder(decode_bucket)},
        {{kBucketBlock, 0, encode_bucket_entries(entries_)}, bind_decoder(decode_entries)},
        {{kDirectoryTimes, 0, encode_directory_times(times_)}, bind_decoder(decode_times)},
        {{kGroupHeader, 0, encode_group_header(group_)}, bind_decoder(decode_group_header)},
        {{kBitmap, 0, Bytes(480)}, bind_decoder(check_bitmap)},
        {{kSlotHeader, 0, encode_slot_header(slot_header_)}, bind_decoder(decode_slot_header)},
        {{kSlotTable, 0, encode_slot_sector(slot_entries_)}, bind_decoder(decode_slot_sector)},
        {{kLogHeader, 0, encode_log_header(log_header_)}, bind_decoder(decode_log_header)},
    };
  }

  void expect_rejected(MetadataType type, const Bytes& payload) {
    const std::vector<PayloadDecoder> decoders = list_payload_decoders();
    const auto decoder = std::ranges::find(
        decoders, type, [](const auto& candidate) { return candidate.sample.type; });
    EXPECT_EQ(decoder->get_decoding_error({type, 0, payload}), kErrorCorrupt)
        << testing::PrintToString(payload);
  }

  // Overwrites a few of the first `size` bytes, often with an extreme value.
  Bytes mutate_bytes(Bytes bytes, size_t size) {
    for (uint64_t count = 1 + random_.generate_below(4); count > 0; --count) {
      const std::array<uint64_t, 3> values = {0, 0xff, random_.generate_below(256)};
      bytes[random_.generate_below(size)] =
          static_cast<std::byte>(values.at(random_.generate_below(3)));
    }
    return bytes;
  }

  SeededRandom random_{1};
};

TEST_F(ValidationTest, EveryFlippedBitOfASectorIsDetected) {
  Bytes sector(512);
  encode_metadata(metadata_, superblock_.volume_id, 0x1000, sector);
  for (size_t bit = 0; bit < sector.size() * 8; ++bit) {
    flip_bit(sector, bit);
    const bool is_in_address = bit / 8 >= 8 && bit / 8 < 24;
    ASSERT_EQ(get_error_code(decode_metadata(sector, superblock_.volume_id, 0x1000)),
              is_in_address ? ENODATA : kErrorCorrupt)
        << "bit " << bit;
    flip_bit(sector, bit);
  }
}

TEST_F(ValidationTest, SectorOfAnotherVolumeOrOffsetCountsAsUnwritten) {
  Bytes sector(512);
  encode_metadata(metadata_, 1, 0x1000, sector);
  EXPECT_EQ(get_error_code(decode_metadata(sector, 2, 0x1000)), ENODATA);
  EXPECT_EQ(get_error_code(decode_metadata(sector, 1, 0x1200)), ENODATA);
}

TEST_F(ValidationTest, EveryFlippedBitOfTheSuperblockIsDetected) {
  Bytes bytes = encode_superblock(superblock_);
  for (size_t bit = 0; bit < 512 * 8; ++bit) {
    flip_bit(bytes, bit);
    ASSERT_EQ(get_error_code(decode_superblock(bytes)), bit < 64 ? EMEDIUMTYPE : kErrorCorrupt);
    flip_bit(bytes, bit);
  }
}

TEST_F(ValidationTest, SuperblockNeedsAKnownVersionAndAPossibleLayout) {
  const auto get_error_with_byte = [&](size_t offset, uint8_t value) {
    Bytes bytes = encode_superblock(superblock_);
    bytes[offset] = std::byte{value};
    return get_error_code(decode_superblock(reseal_superblock(bytes)));
  };
  EXPECT_EQ(get_error_with_byte(12, 2), EPROTONOSUPPORT);  // The format version.
  EXPECT_EQ(get_error_with_byte(23, 2), EPROTONOSUPPORT);  // An unknown incompatible feature.
  EXPECT_EQ(get_error_with_byte(24, 1), 0);                // A compatible feature.
  EXPECT_EQ(get_error_with_byte(97, 0), kErrorCorrupt);    // Sector size 0.
  EXPECT_EQ(get_error_with_byte(100, 0), kErrorCorrupt);   // No slot.
  EXPECT_EQ(get_error_with_byte(102, 1), kErrorCorrupt);   // 65,544 slots.
  EXPECT_EQ(get_error_with_byte(120, 0), kErrorCorrupt);   // No group.
  EXPECT_EQ(get_error_with_byte(120, 5), kErrorCorrupt);   // A group past the end.
  EXPECT_EQ(get_error_with_byte(124, 1), kErrorCorrupt);   // More than 2^32 groups.
}

TEST_F(ValidationTest, LogEntryWithAFlippedBitOrAMissingSectorIsIncomplete) {
  log_entry_.updates.front().metadata.payload.resize(480);
  Bytes bytes = encode_log_entry(log_entry_, superblock_);
  const auto is_complete = [&](ByteSpan input) {
    return require_value(decode_log_entry(input, log_entry_.log_id, superblock_)).has_value();
  };
  ASSERT_TRUE(is_complete(bytes));
  EXPECT_FALSE(is_complete(ByteSpan(bytes).first(512)));
  for (size_t bit = 0; bit < (52 + 20 + 480 + 16) * 8; ++bit) {
    flip_bit(bytes, bit);
    ASSERT_FALSE(is_complete(bytes)) << "bit " << bit;
    flip_bit(bytes, bit);
  }
}

TEST_F(ValidationTest, LogEntryCannotWriteOutsideTheMetadata) {
  std::vector<LogEntry> entries(6, log_entry_);
  entries[0].updates.front().offset = 0;
  entries[1].updates.front().offset += 1;
  entries[2].updates.front().offset = superblock_.volume_size;
  entries[3].updates.front().metadata.payload.resize(481);
  entries[4].blocks.front().first_block = 1;
  entries[5].durable_sequence = log_entry_.sequence;
  for (const LogEntry& entry : entries) {
    const Bytes bytes = encode_log_entry(entry, superblock_);
    EXPECT_EQ(get_error_code(decode_log_entry(bytes, entry.log_id, superblock_)), kErrorCorrupt);
  }
}

TEST_F(ValidationTest, PayloadNeedsItsTypeAndItsExactSize) {
  for (const auto& [sample, get_decoding_error] : list_payload_decoders()) {
    SCOPED_TRACE(static_cast<int>(sample.type));
    EXPECT_EQ(get_decoding_error(sample), 0);
    EXPECT_EQ(get_decoding_error({kFreeRecord, 0, sample.payload}), kErrorCorrupt);
    for (const size_t size : {sample.payload.size() - 1, sample.payload.size() + 1}) {
      Metadata resized = sample;
      resized.payload.resize(size);
      EXPECT_EQ(get_decoding_error(resized), kErrorCorrupt) << size << " bytes";
    }
  }
}

TEST_F(ValidationTest, RejectsInvalidExtents) {
  for (const ExtentNode& root :
       std::vector<ExtentNode>{{0, {{0, 0, 0x2000}}},                  // Empty.
                               {0, {{0, 1, 1}}},                       // In the view record.
                               {0, {{0, 100'000, 0x2000}}},            // Across groups.
                               {0, {{0, 2, 0x2000}, {1, 1, 0x3000}}},  // Overlapping.
                               {0, {{UINT64_MAX, 1, 0x2000}}},         // Past the largest file.
                               {1, {{0, 2, 0x2000}}},                  // A child of two blocks.
                               {1, {}},
                               {9, {{0, 1, 0x2000}}}}) {
    expect_rejected(kInode, encode_inode(inode_.fields, root));
  }
  expect_rejected(kExtentNode, encode_node({0, node_.extents}));  // Not one level below its parent.
  expect_rejected(kExtentNode,
                  encode_node({1, {{1, 1, 0x2000}}}));  // Not at the key of its parent.
}

TEST_F(ValidationTest, RejectsInvalidFields) {
  expect_rejected(kInode, encode_inode({.mode = 0644}, {}));
  expect_rejected(kInode, encode_inode({.mode = S_IFREG, .size = kMaxFileSize + 1}, {}));
  expect_rejected(kInode, encode_inode({.mode = S_IFLNK, .size = kMaxSymlinkLength + 1}, {}));
  expect_rejected(kInode, encode_inode({.mode = S_IFDIR, .parent = kRootInode}, {}));
  expect_rejected(kDirectoryIndex, encode_directory_index({.is_shared = true}, index_.root));
  expect_rejected(kDirectoryIndex, encode_directory_index(index_.fields, {0, {{0, 1, 0}}}));
  expect_rejected(kDirectoryBucket, encode_bucket({.block = 1}));
  expect_rejected(kGroupHeader, encode_group_header({{BitmapSummary{.free_count = UINT64_MAX}}}));
  expect_rejected(kGroupHeader, encode_group_header({{BitmapSummary{.first_free_sector = 1}}}));
  expect_rejected(kSlotHeader, encode_slot_header({.initialized_sector_count = 2049}));
  expect_rejected(kLogHeader, encode_log_header({.tail_position = 1}));
  expect_rejected(kLogHeader, encode_log_header({.tail_sequence = 0}));
  for (const SlotEntry& entry :
       {SlotEntry{SlotEntryKind::kFreeBlocks, 1, 1}, SlotEntry{SlotEntryKind::kOrphan, 0}}) {
    expect_rejected(kSlotTable, encode_slot_sector({&entry, 1}));
  }
}

TEST_F(ValidationTest, RejectsInvalidDirectoryEntries) {
  for (const std::string& name : std::vector<std::string>{"", ".", "..", "a/b", {"a\0b", 3}}) {
    expect_rejected(kBucketBlock, encode_bucket_entries({{0, name, kRootInode, S_IFREG}}));
  }
  expect_rejected(kBucketBlock, encode_bucket_entries({{0, "name", {}, S_IFREG}}));
  expect_rejected(kBucketBlock, encode_bucket_entries({entries_[1], entries_[0]}));
  expect_rejected(kBucketBlock, encode_bucket_entries({entries_[0], entries_[0]}));
}

TEST_F(ValidationTest, RandomPayloadsDecodeOrFailAsCorrupt) {
  for (const auto& [sample, get_decoding_error] : list_payload_decoders()) {
    for (size_t round = 0; round < 5000; ++round) {
      Metadata metadata{sample.type, 0, mutate_bytes(sample.payload, sample.payload.size())};
      if (round % 4 == 0) {
        metadata.payload.resize(random_.generate_below(481));
      }
      if (round % 8 == 0) {
        random_.fill_bytes(metadata.payload);
      }
      ASSERT_THAT(get_decoding_error(metadata), testing::AnyOf(0, kErrorCorrupt));
    }
  }
}

TEST_F(ValidationTest, RandomBytesAreNoStructure) {
  for (size_t size = 0; size < 1100; ++size) {
    Bytes bytes(size);
    random_.fill_bytes(bytes);
    ASSERT_EQ(get_error_code(decode_superblock(bytes)), EMEDIUMTYPE);
    ASSERT_EQ(get_error_code(decode_metadata(bytes, superblock_.volume_id, 0)), ENODATA);
    ASSERT_FALSE(require_value(decode_log_entry(bytes, 1, superblock_)));
  }
}

TEST_F(ValidationTest, MutatedSuperblocksAndLogEntriesStayWithinTheVolume) {
  const Bytes superblock_bytes = encode_superblock(superblock_);
  const Bytes entry_bytes = encode_log_entry(log_entry_, superblock_);
  for (size_t round = 0; round < 20'000; ++round) {
    if (const auto layout =
            decode_superblock(reseal_superblock(mutate_bytes(superblock_bytes, 144)))) {
      ASSERT_LE(layout->get_group_offset(layout->group_count), layout->volume_size);
    }
    const auto decoded = decode_log_entry(reseal_log_entry(mutate_bytes(entry_bytes, 90)),
                                          log_entry_.log_id, superblock_);
    if (decoded && *decoded) {
      for (const SectorUpdate& update : (*decoded)->entry.updates) {
        ASSERT_LT(update.offset, superblock_.volume_size);
      }
    }
  }
}

TEST_F(ValidationTest, RejectsChecksumsThatAreMissingOrOfUnwrittenBlocks) {
  for (const Extent& extent : {Extent{0, 2, 0x2000, false, {1}}, Extent{0, 1, 0x2000, true, {1}},
                               Extent{0, (1U << 30) - 1, 0x2000, false, {1}}}) {
    EXPECT_EQ(get_error_code(
                  decode_extent_node(encode_node({0, {extent}}), TreeKind::kFile, superblock_)),
              kErrorCorrupt);
  }
}

}  // namespace
}  // namespace rollfs
