#include "fs/damage/home_reader.h"

#include "fs/inode/block_reader.h"
#include "fs/space/record_scan.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr uint64_t kBatchSize = 256 * kKiB;

// Returns a count of records past which `group` has used none.
Task<Result<uint64_t>> read_used_record_limit(const Volume& volume, GroupIndex group) {
  const Superblock& superblock = volume.superblock;
  const MetadataDevice device = volume.get_device();
  GroupHeader header = CO_TRY(co_await read_group_header(volume, group));
  const uint64_t sector_count = header.get_summary(UnitKind::kRecord).initialized_sector_count;
  if (sector_count == 0) {
    co_return 0;
  }
  const Metadata bitmap = CO_TRY(co_await device.read_sector(
      superblock.get_bitmap_offset(group, UnitKind::kRecord, sector_count - 1)));
  CO_TRY(check_bitmap(bitmap, superblock));
  uint64_t bit_count = superblock.get_bits_per_bitmap_sector();
  while (bit_count > 0 && !test_bit(bitmap.payload, bit_count - 1)) {
    --bit_count;
  }
  co_return std::min(((sector_count - 1) * superblock.get_bits_per_bitmap_sector()) + bit_count,
                     superblock.records_per_group);
}

// Bisects a range with an unreadable sector.
Task<Result<>> read_record_range(const Volume& volume, RecordNumber first, uint64_t count,
                                 RecordBatch& batch) {
  const Superblock& superblock = volume.superblock;
  const size_t size = superblock.sector_size;
  const uint64_t offset = superblock.get_record_offset(first);
  const Result<Buffer> sectors = co_await volume.disk.read(offset, count * size);
  if (!sectors) {
    CO_TRY(co_await require_read_failure(volume, sectors.error()));
  }
  if (!sectors && count > 1) {
    CO_TRY(co_await read_record_range(volume, first, count / 2, batch));
    co_return co_await read_record_range(volume, first + (count / 2), count - (count / 2), batch);
  }
  if (!sectors) {
    if (!is_damage(sectors.error())) {
      batch.read_status = add_context(sectors.error(), fmt::format("record {}", first));
    }
    co_return {};
  }
  for (uint64_t index = 0; index < count; ++index) {
    if (Result<Metadata> record = decode_metadata(sectors->get_span().subspan(index * size, size),
                                                  superblock.volume_id, offset + (index * size))) {
      batch.records.emplace_back(first + index, std::move(*record));
    }
  }
  co_return {};
}

}  // namespace

Result<> require_damage(const Error& error) {
  return is_damage(error) ? Result<>() : Failure(error);
}

Task<Result<>> require_read_failure(const Volume& volume, Error error) {
  if (error.code != EIO) {
    co_return require_damage(error);
  }
  CO_TRY(co_await volume.disk.read(volume.superblock.get_heartbeat_offset(volume.slot),
                                   volume.superblock.sector_size));
  co_return {};
}

Task<Result<Metadata>> read_home_record(const Volume& volume, RecordNumber number) {
  if (!volume.superblock.is_valid_record(number)) {
    co_return make_error(kErrorCorrupt, "record {} does not exist", number);
  }
  const uint64_t offset = volume.superblock.get_record_offset(number);
  Metadata record = CO_TRY(co_await volume.get_device().read_sector(offset));
  if (record.type == MetadataType::kUnwritten) {
    co_return make_error(kErrorCorrupt, "no metadata of this volume at disk offset {}", offset);
  }
  co_return record;
}

Task<Result<DirectoryIndexRecord>> read_home_index(const Volume& volume, RecordNumber directory,
                                                   RecordNumber number) {
  const Metadata record = CO_TRY(co_await read_home_record(volume, number));
  DirectoryIndexRecord index = CO_TRY(decode_directory_index(record, volume.superblock));
  if (index.fields.directory != directory) {
    co_return make_error(kErrorCorrupt, "it belongs to directory {}", index.fields.directory);
  }
  co_return index;
}

Task<Result<std::vector<BucketEntry>>> read_home_bucket(const Volume& volume,
                                                        RecordNumber directory,
                                                        RecordNumber number) {
  const Metadata record = CO_TRY(co_await read_home_record(volume, number));
  BucketRecord bucket = CO_TRY(decode_bucket(record, volume.superblock));
  co_return co_await read_bucket_entries(volume, directory, std::move(bucket));
}

Task<HomeLeaf> read_home_leaf(const Volume& volume, ExtentNode root, TreeKind kind, uint64_t key) {
  HomeLeaf leaf{std::move(root), UINT64_MAX};
  while (leaf.node && leaf.node->level > 0) {
    const ExtentNode parent = std::move(*leaf.node);
    const auto next = std::ranges::upper_bound(parent.extents.begin() + 1, parent.extents.end(),
                                               key, {}, &Extent::key);
    if (next != parent.extents.end()) {
      leaf.end_key = next->key;
    }
    const Extent& reference = *std::prev(next);
    const Result<Metadata> block = co_await read_metadata_block(volume, reference.get_pointer());
    leaf.node = block ? decode_child_node(*block, reference, parent.level, kind, volume.superblock)
                      : Failure(block.error());
  }
  co_return leaf;
}

Task<Result<>> HomeRecordScanner::load_limit(GroupIndex group) {
  const Result<uint64_t> limit = co_await read_used_record_limit(volume_, group);
  limits_[group] = limit.value_or(volume_.superblock.records_per_group);
  co_return limit ? Result<>() : co_await require_read_failure(volume_, limit.error());
}

Task<Result<RecordBatch>> HomeRecordScanner::read_batch(RecordNumber first) {
  const Superblock& superblock = volume_.superblock;
  const auto group = static_cast<GroupIndex>(first / superblock.records_per_group);
  if (!limits_.contains(group)) {
    limits_.clear();
    std::vector<Task<Result<>>> loads;
    for (GroupIndex next = group; next < std::min(group + kGroupBatchSize, superblock.group_count);
         ++next) {
      loads.push_back(load_limit(next));
    }
    CO_TRY(co_await run_all(volume_.get_loop(), std::move(loads)));
  }
  const uint64_t first_index = first % superblock.records_per_group;
  const uint64_t limit = std::max(limits_.at(group), first_index);
  const uint64_t count = std::min(limit - first_index, kBatchSize / superblock.sector_size);
  RecordBatch batch{.end = first_index + count < limit
                               ? first + count
                               : first - first_index + superblock.records_per_group,
                    .read_size = count * superblock.sector_size};
  if (count > 0) {
    CO_TRY(co_await read_record_range(volume_, first, count, batch));
  }
  co_return batch;
}

}  // namespace rollfs
