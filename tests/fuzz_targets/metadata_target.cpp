// The decoders of the structures on the disk and in lock values. An input is the content that a
// checksum protects, or gets its checksum corrected.
#include "base/checksum.h"
#include "format/acl.h"
#include "format/dead_list.h"
#include "format/format_fixture.h"
#include "format/heartbeat.h"
#include "format/pending_names.h"
#include "format/quota.h"
#include "format/record_copy.h"
#include "format/snapshot_table.h"
#include "format/system_files.h"
#include "format/view_codec.h"
#include "format/xattrs.h"
#include "fs/directory/bucket_history.h"
#include "fs/directory/bucket_value.h"
#include "fs/directory/directory_times_value.h"
#include "fs/directory/name_value.h"
#include "fs/inode/inode_value.h"
#include "fs/shared_memory/shared_memory_formats.h"
#include "fuzz_targets/fuzz_target.h"
#include "fuzz_targets/message_samples.h"
#include "support/acl_value.h"

namespace rollfs {
namespace {

void store_checksum(MutableByteSpan bytes, size_t offset, ByteSpan covered_bytes) {
  std::ranges::copy(as_bytes(Le32(compute_checksum(covered_bytes))), bytes.subspan(offset).begin());
}

Bytes copy_resized(ByteSpan input, size_t size) {
  Bytes bytes = concatenate_bytes(input);
  bytes.resize(size);
  return bytes;
}

LockValue read_lock_value(ByteSpan input) {
  return LockValue(input.first(std::min(input.size(), LockValue::kMaxSize)));
}

// The offsets that follow from an accepted superblock must be ordered and within the volume.
Result<Superblock> decode_any_superblock(ByteSpan input) {
  constexpr size_t kChecksumOffset = 8;
  Bytes sector = copy_resized(input, 512);
  store_checksum(sector, kChecksumOffset, ByteSpan(sector).subspan(kChecksumOffset + sizeof(Le32)));
  const Superblock layout = TRY(decode_superblock(sector));
  const GroupIndex last_group = layout.group_count - 1;
  const BlockNumber last_block =
      layout.get_first_unit(last_group, UnitKind::kBlock) + layout.blocks_per_group - 1;
  CHECK(layout.is_valid_block_range(last_block, 1) && last_block < layout.volume_size / kBlockSize);
  CHECK(layout.get_record_offset((layout.group_count * layout.records_per_group) - 1) <
        last_block * kBlockSize);
  return layout;
}

Result<> recover_shared_memory(ByteSpan input) {
  Bytes header = copy_resized(input, std::min(input.size(), kSharedMemoryHeaderSize));
  std::ignore = find_lmdb_threads(header);
  mark_writer_dead(header, decode_lmdb_meta_page(header).value_or(LmdbMetaPage{}).transaction_id);
  mark_reader_dead(header);
  return {};
}

class MetadataTargets : FormatSamples {
 public:
  [[nodiscard]] FuzzTarget make_combined_target() const {
    return combine_targets({
        make_round_trip_target<Superblock>(
            {superblock_, plan_layout(2 * kTiB, 4096).value()}, decode_any_superblock,
            [](const Superblock& layout) { return copy_resized(encode_superblock(layout), 512); }),
        make_envelope_target(),
        make_view_record_target(),
        make_view_delta_target(),
        make_payload_target(
            MetadataType::kInode, inode_, decode_inode,
            [](const InodeRecord& inode) { return encode_inode(inode.fields, inode.root); }),
        make_payload_target(
            MetadataType::kInode, make_full_inode(), decode_inode,
            [](const InodeRecord& inode) { return encode_inode(inode.fields, inode.root); }),
        make_payload_target(MetadataType::kDirectoryIndex, index_, decode_directory_index,
                            [](const DirectoryIndexRecord& index) {
                              return encode_directory_index(index.fields, index.root);
                            }),
        make_payload_target(MetadataType::kDirectoryBucket,
                            BucketRecord{1, 0, encode_bucket_entries(entries_)}, decode_bucket,
                            encode_bucket),
        make_payload_target(
            MetadataType::kBucketBlock, entries_,
            [](const Metadata& block, const Superblock& layout) {
              return decode_bucket_entries(block.payload, layout);
            },
            encode_bucket_entries),
        make_payload_target(
            MetadataType::kDirectoryTimes, times_,
            [](const Metadata& sector, const auto&) { return decode_directory_times(sector); },
            encode_directory_times),
        make_payload_target(
            MetadataType::kPendingNames,
            std::vector<PendingName>{{kRootInode, entries_.front()}, {kRootInode, entries_.back()}},
            decode_pending_names, encode_pending_names),
        make_extent_target(TreeKind::kFile, node_),
        make_extent_target(TreeKind::kDirectory, node_),
        make_payload_target(MetadataType::kGroupHeader, group_, decode_group_header,
                            encode_group_header),
        make_payload_target(MetadataType::kGroupHeader, GroupHeader{group_.bitmaps, 1, true},
                            decode_group_header, encode_group_header),
        make_payload_target(MetadataType::kSystemRecord, SystemRecord{{{0x2000, 1}}},
                            decode_system_record, encode_system_record),
        make_payload_target(MetadataType::kSystemBlock, SystemBlock{{0x2000, 1}, Bytes(1)},
                            decode_system_block, encode_system_block),
        make_payload_target(
            MetadataType::kQuotaNode, QuotaNode{{{QuotaKey{}, {{1, 2}}}}, {3}},
            [](const Metadata& record, const Superblock& layout) {
              return decode_quota_node(record.payload, layout);
            },
            encode_quota_node),
        make_payload_target(
            MetadataType::kSystemBlock,
            QuotaLimits{{{QuotaKey{}, {}}}, ProjectAssignment{0, 1, kRootInode, {kRootInode}}},
            [](const Metadata& file, const Superblock& layout) {
              return decode_quota_limits(file.payload, layout);
            },
            encode_quota_limits),
        make_payload_target(MetadataType::kSlotHeader, slot_header_, decode_slot_header,
                            encode_slot_header),
        make_payload_target(MetadataType::kSlotTable, slot_entries_, decode_slot_sector,
                            encode_slot_sector),
        make_payload_target(
            MetadataType::kXattrBlock, Xattrs{{"user.a", "b"}, {"trusted.c", ""}},
            [](const Metadata& block, const auto&) { return decode_xattrs(block); },
            [](const Xattrs& xattrs) { return encode_xattrs(xattrs).payload; }),
        make_acl_target(),
        make_lock_value_target<BucketValue>({{1, 2}, {1, 2, encode_bucket_entries(entries_)}},
                                            decode_bucket_value, encode_bucket_value),
        make_lock_value_target<BucketHistory>({{{1, 2}, {3, 4}}}, decode_bucket_history,
                                              encode_bucket_history),
        make_inode_value_target(),
        make_extent_target(TreeKind::kFile, checksummed_leaf_),
        make_round_trip_target<DamageList>({damage_list_}, decode_damage_list, encode_damage_list),
        make_round_trip_target<SnapshotTable>({{7, {1, 2, 3}, {{6, "name", {4, 5}, true}}}},
                                              decode_snapshot_table, encode_snapshot_table),
        make_round_trip_target<ScrubState>({scrub_state_}, decode_scrub_state, encode_scrub_state),
        make_payload_target(
            MetadataType::kSystemBlock,
            DeadListPage{{}, {{SlotEntryKind::kRetainedBlocks, 0x2000, 1, {1, 2}}}},
            decode_dead_list_page,
            [](const DeadListPage& page) { return encode_dead_list_page(page).payload; }),
        make_payload_target(
            MetadataType::kSystemBlock, DeadListIndex{1, {{2, {{0x2000, 1}, 3, 4}}}},
            [](const Metadata& file, const Superblock& layout) {
              return decode_dead_list_index(file.payload, layout);
            },
            encode_dead_list_index),
        make_copy_target(MetadataType::kInode, encode_inode(make_full_inode().fields, {})),
        make_copy_target(MetadataType::kDirectoryBucket, encode_bucket({.history = {1, 2}})),
        make_payload_target(
            MetadataType::kSystemRecord, QuotaNode{{{QuotaKey{}, {{1, 2}}}}, {3}},
            [](const Metadata& record, const Superblock& layout) {
              return decode_quota_record(kSystemRecord, record, layout);
            },
            [](const QuotaNode& root) {
              return encode_quota_record(kSystemRecord, {}, root).payload;
            }),
        make_directory_times_value_target(),
        make_name_value_target(),
        {recover_shared_memory, {Bytes(kSharedMemoryHeaderSize)}},
    });
  }

 private:
  static FuzzTarget make_copy_target(MetadataType type, const Bytes& payload) {
    const auto decode_copy = [copy_type = make_record_copy(1, {type, 0, payload}).type](
                                 ByteSpan input) -> Result<Metadata> {
      const Metadata head{MetadataType::kFreeRecord, 0, encode_free_record({kMaxEpoch, 2})};
      std::optional<Metadata> record =
          open_record_copy(1, head, {copy_type, 0, concatenate_bytes(input)});
      if (!record) {
        return make_error(ESTALE);
      }
      return make_record_copy(1, std::move(*record));
    };
    return make_round_trip_target<Metadata>({make_record_copy(1, {type, 0, payload})}, decode_copy,
                                            [](const Metadata& copy) { return copy.payload; });
  }

  [[nodiscard]] InodeRecord make_full_inode() const {
    InodeRecord inode{{.mode = S_IFREG, .has_format_2 = true, .last_parent = 1}};
    for (uint64_t key = 0; key < get_inode_root_capacity(superblock_); ++key) {
      inode.root.extents.push_back({key, 1, inode_.root.extents.front().value});
    }
    return inode;
  }

  template <typename T, typename Decoder, typename Encoder>
  [[nodiscard]] FuzzTarget make_payload_target(MetadataType type, const T& sample, Decoder decode,
                                               Encoder encode) const {
    const size_t capacity = type >= MetadataType::kExtentNode ? kBlockSize - kEnvelopeSize
                                                              : superblock_.get_payload_capacity();
    const auto decode_input = [=, layout = superblock_](ByteSpan input) {
      const ByteSpan payload = input.first(std::min(input.size(), capacity));
      return decode(wrap_payload(type, concatenate_bytes(payload)), layout);
    };
    return make_round_trip_target<T>({sample}, decode_input, encode);
  }

  template <typename T, typename Decoder, typename Encoder>
  static FuzzTarget make_lock_value_target(const std::vector<T>& samples, const Decoder& decode,
                                           const Encoder& encode) {
    return make_round_trip_target(
        samples,
        [=](ByteSpan input) -> Result<T> {
          const std::optional<T> value =
              decode(LockValue(copy_resized(input, LockValue::kShortSize)));
          return value ? Result<T>(*value) : make_error(EBADMSG);
        },
        [=](const T& value) { return concatenate_bytes(encode(value)); });
  }

  [[nodiscard]] FuzzTarget make_extent_target(TreeKind kind, const ExtentNode& sample) const {
    const auto decode = [kind](const Metadata& block, const Superblock& layout) {
      const ExtentNode node =
          decode_extent_node(block.payload, kind, layout).value_or(ExtentNode{});
      const Extent reference{.key = node.extents.empty() ? 0 : node.extents.front().key};
      return decode_child_node(block, reference, node.level + 1, kind, layout);
    };
    return make_payload_target(MetadataType::kExtentNode, sample, decode, encode_node);
  }

  // A heartbeat is a whole sector, so it also covers the envelope of every other structure.
  [[nodiscard]] FuzzTarget make_envelope_target() const {
    const auto run_input = [layout = superblock_](ByteSpan input) -> Result<> {
      Bytes sector = copy_resized(input, layout.sector_size);
      store_checksum(sector, 0, ByteSpan(sector).subspan(sizeof(Le32)));
      const Metadata metadata =
          TRY(decode_metadata(sector, layout.volume_id, layout.get_heartbeat_offset(0)));
      std::ignore = check_bitmap(metadata, layout);
      TRY(decode_heartbeat(sector, layout, 0));
      return {};
    };
    return {run_input, {encode_heartbeat({{0, 1}, 2, 3, true, {{1, 1s}}}, superblock_)}};
  }

  [[nodiscard]] FuzzTarget make_view_record_target() const {
    constexpr size_t kHeaderSize = 48;
    constexpr size_t kChecksumOffset = kHeaderSize - sizeof(Le32);
    const View empty_view{.epoch = 1, .active_version = kSampleVersion};
    const auto run_input = [=, layout = superblock_](ByteSpan input) -> Result<> {
      Bytes record = copy_resized(input, std::max(input.size(), kHeaderSize));
      store_checksum(record, kChecksumOffset, ByteSpan(record).first(kChecksumOffset));
      auto header = decode_view_record_header(record, layout, get_view_record_offset(layout, 1));
      if (!header) {
        return make_error(kErrorCorrupt);
      }
      record.resize(header->record_size);
      header->body_checksum =
          compute_checksum(ByteSpan(record).subspan(kHeaderSize, header->body_size));
      TRY(decode_view_record(record, *header, layout));
      return {};
    };
    return {run_input, {encode_view_record(empty_view, superblock_)}};
  }

  // A delta reaches every field of a view without the 48 KiB of a complete shard table.
  [[nodiscard]] FuzzTarget make_view_delta_target() const {
    const auto base = std::make_shared<const View>(make_sample_view());
    View changed = *base;
    ++changed.epoch;
    changed.used_slot_count = 5;
    changed.members.push_back({{3, 2}, 4, "host", 1, "1", get_supported_versions(), "node3"});
    changed.registered_nodes.push_back({"node3", get_supported_versions()});
    changed.recoveries.push_back({{4, 1}, {0, 1}, 5});
    changed.backups.push_back({3, 0, 2});
    changed.shards[0] = {3, 2};
    return make_round_trip_target<View>(
        {changed},
        [base, slot_count = superblock_.slot_count](ByteSpan delta) {
          return apply_view_delta(*base, delta, slot_count);
        },
        [base](const View& view) { return encode_view_delta(*base, view); });
  }

  [[nodiscard]] FuzzTarget make_inode_value_target() const {
    const auto run_input = [layout = superblock_](ByteSpan input) -> Result<> {
      const std::optional<InodeValue> value = decode_inode_value(read_lock_value(input), layout);
      if (!value) {
        return make_error(EBADMSG);
      }
      encode_inode(value->record.fields, value->record.root);
      return {};
    };
    const InodeRecord file{{.mode = S_IFREG, .link_count = 1, .size = 1, .block_count = 1},
                           {.extents = {{0, 1, inode_.root.extents.front().value}}}};
    const Metadata converted = wrap_payload(
        MetadataType::kInode, encode_inode({.mode = S_IFREG, .has_format_2 = true}, file.root));
    return {run_input,
            {concatenate_bytes(encode_short_inode_value(file, 1)),
             concatenate_bytes(encode_inode_value(converted, superblock_))}};
  }

  [[nodiscard]] FuzzTarget make_directory_times_value_target() const {
    const auto run_input = [](ByteSpan input) -> Result<> {
      const auto value = decode_directory_times_value(read_lock_value(input));
      if (!value) {
        return make_error(EBADMSG);
      }
      encode_directory_times_value(*value);
      TRY(decode_directory_times(value->home));
      return {};
    };
    const Metadata record =
        wrap_payload(MetadataType::kDirectoryTimes, encode_directory_times(times_));
    return {run_input, {concatenate_bytes(encode_directory_times_value({1, record}))}};
  }

  [[nodiscard]] FuzzTarget make_name_value_target() const {
    const PendingName sample{kRootInode, entries_.front()};
    return make_lock_value_target<NameValue>(
        {{sample.entry.inode, 1}},
        [=](const LockValue& value) {
          return decode_name_value(value, sample.parent, sample.entry.name);
        },
        [=](const NameValue& value) {
          PendingName name = sample;
          name.entry.inode = value.inode;
          return encode_name_value(name, value.inode_version);
        });
  }

  static FuzzTarget make_acl_target() {
    const auto run_input = [](ByteSpan input) -> Result<> {
      Acl acl = TRY(Acl::decode(as_text(input)));
      acl.set_permissions(0751);
      const Result<Acl> decoded_again = Acl::decode(acl.encode());
      CHECK(decoded_again && decoded_again->get_permissions() == 0751);
      return {};
    };
    return {run_input, {concatenate_bytes(as_bytes(make_user_acl(0640, 1, 4)))}};
  }
};

}  // namespace

FuzzTarget make_metadata_target() { return MetadataTargets().make_combined_target(); }

}  // namespace rollfs
