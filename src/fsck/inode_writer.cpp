#include "fsck/inode_writer.h"

#include <sys/stat.h>

#include <algorithm>

#include "disk/zero_filling_read.h"
#include "format/extent_root.h"
#include "format/record_copy.h"
#include "format/repair_rules.h"
#include "format/xattrs.h"
#include "fsck/passes.h"

namespace rollfs {
namespace {

constexpr uint64_t kMaxCopiedBlockCount = BlockDevice::kMaxTransferSize / kBlockSize;

struct ExtentPrefix {
  uint64_t block_count = 0;
  bool is_shared = false;
};

// Returns leading blocks of `extent` of which all or none are in `shared_blocks`.
ExtentPrefix find_uniform_prefix(const Extent& extent,
                                 const std::vector<UnitRange>& shared_blocks) {
  uint64_t end = extent.value + extent.length;
  for (const UnitRange& range : shared_blocks) {
    if (range.first > extent.value) {
      end = std::min(end, range.first);
    } else if (range.first + range.count > extent.value) {
      return {std::min(end, range.first + range.count) - extent.value, true};
    }
  }
  return {end - extent.value, false};
}

}  // namespace

Task<Result<>> InodeWriter::prepare_inode(const InodeRewrite& rewrite) {
  InodeContents contents = CO_TRY(co_await read_contents(rewrite));
  DirectoryContents directory;
  if (S_ISDIR(contents.fields.mode)) {
    directory = CO_TRY(co_await salvage_directory_contents(context_, number_));
  }
  const RepairAllocator initial_allocator = allocator_;
  const Result<> result = stage_inode(rewrite, std::move(contents), std::move(directory));
  if (!result) {
    allocator_ = initial_allocator;
  }
  co_return result;
}

// The blocks precede the records, because a later repair can read a bucket that no index lists.
Task<Result<>> InodeWriter::write_inode() {
  for (const auto& [source, target] : std::exchange(staged_copies_, {})) {
    const Buffer data = CO_TRY(
        co_await read_or_zero_fill(context_.disk, source * kBlockSize, target.count * kBlockSize));
    CO_TRY(co_await context_.disk.write(target.first * kBlockSize, {data}, Durability::kDurable));
  }
  for (const auto& [block, data] : std::exchange(staged_blocks_, {})) {
    CO_TRY(co_await context_.disk.write(block * kBlockSize, {data}, Durability::kDurable));
  }
  CO_TRY(co_await context_.write_sectors(std::move(staged_records_)));
  context_.add_history(number_, staged_inode_.metadata);
  add_charge(context_.quota_usage, {old_charge_.owners, -old_charge_.amount});
  add_charge(context_.quota_usage, new_charge_);
  co_return co_await context_.write_sectors({std::move(staged_inode_)});
}

Result<> InodeWriter::stage_inode(const InodeRewrite& rewrite, InodeContents contents,
                                  DirectoryContents directory) {
  InodeFields& fields = contents.fields;
  const uint32_t link_count = context_.find_inode(number_)->entry_count;
  const bool has_other_names = std::exchange(fields.link_count, link_count) != link_count;
  if (rewrite.last_parent) {
    fields.last_parent = *rewrite.last_parent;
  } else if (has_other_names && !S_ISDIR(fields.mode)) {
    fields.has_removed_link = true;
  }
  if (S_ISDIR(fields.mode)) {
    if (const InodeId parent = context_.links.at(number_).parent; parent.number != 0) {
      fields.parent = parent;
    }
    fields.index_record = TRY(stage_directory(rewrite, std::move(directory)));
  }
  fields.has_format_2 |= context_.superblock.has_format_2;
  const BlockPointer xattrs =
      contents.xattrs.empty() ? BlockPointer{} : TRY(stage_block(encode_xattrs(contents.xattrs)));
  fields.xattr_block = xattrs.block;
  fields.xattr_checksum = xattrs.checksum;
  std::vector<Extent> extents =
      TRY(unshare_extents(std::move(contents.extents), rewrite.shared_blocks));
  const ExtentNode root = TRY(stage_tree(std::move(extents), TreeKind::kFile));
  TRY(advance_history(fields.history));
  units_.emplace_back(UnitKind::kRecord, UnitRange{number_, 1});
  new_charge_ = get_quota_charge(number_, fields);
  staged_inode_ = context_.make_record(number_, MetadataType::kInode, encode_inode(fields, root));
  return {};
}

// A repair is a change in the current epoch like any other.
Result<> InodeWriter::advance_history(RecordHistory& history) {
  const Epoch epoch = context_.snapshots.current_epoch;
  if (old_record_.type == MetadataType::kInode &&
      context_.snapshots.is_needed({history.epoch, epoch})) {
    Metadata copy = make_record_copy(number_, std::move(old_record_));
    history.previous = TRY(stage_record(copy.type, std::move(copy.payload)));
    units_.pop_back();  // protect_snapshots() claims it.
  }
  history.epoch = epoch;
  return {};
}

// A parent can have a new inode too.
Task<Result<uint32_t>> InodeWriter::find_parent_project(const QuotaLimits& limits) {
  for (RecordNumber number = number_; number != kRootInode.number;) {
    const InodeId parent = context_.links.at(number).parent;
    number = parent.number;
    if (number == 0) {
      break;
    }
    if (const std::optional<QuotaKey> key = limits.find_project(parent)) {
      co_return key->id;
    }
    if (const auto rewrite = context_.rewrites.find(number);
        rewrite == context_.rewrites.end() || !rewrite->second.new_fields) {
      const Metadata record = CO_TRY(co_await context_.reader.read_record(number));
      co_return CO_TRY(decode_inode(record, context_.superblock)).fields.project_id;
    }
  }
  co_return 0U;
}

Task<Result<InodeContents>> InodeWriter::read_contents(const InodeRewrite& rewrite) {
  if (rewrite.new_fields) {
    InodeContents contents{.fields = *rewrite.new_fields};
    const Bytes bytes = CO_TRY(co_await read_intact_file(context_, SystemFile::kQuotaLimits));
    const QuotaLimits limits = CO_TRY(decode_quota_limits(bytes, context_.superblock));
    const uint32_t parent_project_id = CO_TRY(co_await find_parent_project(limits));
    restore_project(contents.fields, {number_, contents.fields.generation}, limits,
                    parent_project_id);
    co_return contents;
  }
  old_record_ = CO_TRY(co_await context_.reader.read_record(number_));
  InodeRecord inode = CO_TRY(decode_inode(old_record_, context_.superblock));
  old_charge_ = get_quota_charge(number_, inode.fields);
  co_return co_await salvage_inode_contents(context_, std::move(inode));
}

Result<std::vector<Extent>> InodeWriter::unshare_extents(
    std::vector<Extent> extents, const std::vector<UnitRange>& shared_blocks) {
  std::vector<Extent> unshared;
  for (Extent& extent : extents) {
    while (extent.length > 0) {
      const ExtentPrefix prefix = find_uniform_prefix(extent, shared_blocks);
      UnitRange blocks{extent.value, prefix.block_count};
      if (prefix.is_shared) {
        blocks = TRY(allocator_.allocate_units(UnitKind::kBlock,
                                               std::min(blocks.count, kMaxCopiedBlockCount)));
        staged_copies_.push_back({extent.value, blocks});
      }
      const auto count = static_cast<uint32_t>(blocks.count);
      units_.emplace_back(UnitKind::kBlock, blocks);
      unshared.emplace_back(extent.clip_to(0, extent.key + count)).value = blocks.first;
      extent = extent.clip_to(extent.key + count, UINT64_MAX);
    }
  }
  return unshared;
}

// Returns the index record.
Result<RecordNumber> InodeWriter::stage_directory(const InodeRewrite& rewrite,
                                                  DirectoryContents contents) {
  std::vector<BucketEntry>& entries = contents.entries;
  std::erase_if(entries, [this](const BucketEntry& entry) {
    const auto link = context_.links.find(entry.inode.number);
    return link != context_.links.end() &&
           (link->second.parent.number != number_ || link->second.name != entry.name);
  });
  entries.insert(entries.end(), rewrite.added_entries.begin(), rewrite.added_entries.end());
  sort_entries(entries);

  std::vector<Extent> buckets;
  TRY(stage_buckets(entries, 0, kHashKeyCount, buckets));
  const ExtentNode root = TRY(stage_tree(std::move(buckets), TreeKind::kDirectory));
  const Timestamp now = context_.get_timestamp();
  const DirectoryIndexFields fields{
      .directory = number_,
      .subdirectory_count = count_subdirectories(entries),
      .modification_time = contents.fields ? contents.fields->modification_time : now,
      .change_time = now,
      .history = {context_.snapshots.current_epoch}};
  return stage_record(MetadataType::kDirectoryIndex, encode_directory_index(fields, root));
}

// Splits the key range in halves until the entries of each part fit a bucket.
Result<> InodeWriter::stage_buckets(std::span<const BucketEntry> entries, uint64_t first_key,
                                    uint32_t key_count, std::vector<Extent>& buckets) {
  size_t encoded_size = 0;
  for (const BucketEntry& entry : entries) {
    encoded_size += get_encoded_entry_size(entry.name);
  }
  if (encoded_size > kMaxBucketSize) {
    if (key_count == 1) {
      return make_error(ENOSPC, "too many names have the hash key {}", first_key);
    }
    const uint32_t half = key_count / 2;
    const auto middle = std::ranges::partition_point(entries, [&](const BucketEntry& entry) {
      return get_hash_key(entry.hash) < first_key + half;
    });
    TRY(stage_buckets({entries.begin(), middle}, first_key, half, buckets));
    return stage_buckets({middle, entries.end()}, first_key + half, half, buckets);
  }
  BucketRecord bucket{.directory = number_,
                      .inline_entries = encode_bucket_entries({entries.begin(), entries.end()}),
                      .history = {context_.snapshots.current_epoch}};
  if (encoded_size > get_bucket_inline_capacity(context_.superblock)) {
    const BlockPointer pointer =
        TRY(stage_block({MetadataType::kBucketBlock, 0, std::exchange(bucket.inline_entries, {})}));
    bucket.block = pointer.block;
    bucket.checksum = context_.superblock.has_format_2 ? pointer.checksum : kNoChecksum;
  }
  const RecordNumber record =
      TRY(stage_record(MetadataType::kDirectoryBucket, encode_bucket(bucket)));
  buckets.push_back({first_key, key_count, record});
  return {};
}

// Returns the root.
Result<ExtentNode> InodeWriter::stage_tree(std::vector<Extent> extents, TreeKind kind) {
  ExtentNode root{.extents = std::move(extents)};
  for (; get_encoded_size(root.extents) > get_max_root_size(root, kind, context_.superblock);
       ++root.level) {
    std::vector<Extent> pending;
    const auto stage_node = [&]() -> Result<> {
      const ExtentNode node{root.level,
                            std::exchange(pending, split_extents(pending, get_max_node_size()))};
      Metadata metadata{.type = MetadataType::kExtentNode};
      append_extent_node(metadata.payload, node);
      const BlockPointer pointer = TRY(stage_block(metadata));
      root.extents.push_back(
          {.key = node.extents.front().key,
           .length = 1,
           .value = pointer.block,
           .checksums = std::vector(context_.superblock.has_format_2 ? 1 : 0, pointer.checksum)});
      return {};
    };
    for (Extent& extent : std::exchange(root.extents, {})) {
      pending.push_back(std::move(extent));
      while (get_encoded_size(pending) > get_max_node_size()) {
        TRY(stage_node());
      }
    }
    TRY(stage_node());
  }
  return root;
}

Result<BlockPointer> InodeWriter::stage_block(const Metadata& metadata) {
  const UnitRange range = TRY(allocator_.allocate_units(UnitKind::kBlock, 1));
  units_.emplace_back(UnitKind::kBlock, range);
  const Buffer content = context_.device.encode_block(range.first, metadata);
  staged_blocks_.emplace_back(range.first, content);
  return BlockPointer{range.first, compute_block_checksum(content.get_span(), context_.superblock)};
}

Result<RecordNumber> InodeWriter::stage_record(MetadataType type, Bytes payload) {
  const UnitRange range = TRY(allocator_.allocate_units(UnitKind::kRecord, 1));
  units_.emplace_back(UnitKind::kRecord, range);
  staged_records_.push_back(context_.make_record(range.first, type, std::move(payload)));
  return range.first;
}

}  // namespace rollfs
