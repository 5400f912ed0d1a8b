#include "fs/system/record_converter.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/operations/lost_descendants.h"
#include "fs/space/record_scan.h"
#include "fs/system/inode_batches.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kCursorInterval = 1s;
constexpr size_t kDirectoryBatchSize = 64;
constexpr size_t kFileBatchSize = 512;
// Together they leave room in the command queue for the heartbeat and for file operations.
constexpr size_t kMaxConcurrentDirectoryCount = 4;
constexpr size_t kMaxConcurrentReadCount = 16;

// No quota counts the inodes of a damaged group until a repair.
Task<Result<>> skip_damaged_group(const Volume& volume, GroupIndex group, Task<Result<>> task) {
  Result<> result = co_await task;
  if (!result && result.error().code == kErrorCorrupt) {
    volume.report_damage(make_quota_damage_report());
  }
  co_return co_await skip_if_freed_or_damaged("convert group", group, std::move(result));
}

// Reads only the bucket of `key`, and takes it for empty if it is damaged.
Task<Result<EntryBatch>> read_files_of_bucket(const NamespaceServices& services, InodeId id,
                                              uint64_t key) {
  const LockedDirectory directory =
      CO_TRY(co_await services.directories.lock(id, LockMode::kExclusive));
  CO_TRY(co_await directory->buckets.load(key, key + 1));
  EntryBatch batch;
  for (const Extent& range : directory->buckets.find(key, key + 1)) {
    batch.next_key = range.get_end();
    const Result<LockedBucket> bucket = co_await services.buckets.lock(
        directory.get_access(), range.value, LockMode::kProtectedRead);
    if (!bucket) {
      CO_TRY(co_await skip_if_freed_or_damaged("convert bucket", range.value,
                                               Result<>(Failure(bucket.error()))));
      continue;
    }
    for (const BucketEntry& entry : (*bucket)->get_entries()) {
      if (!S_ISDIR(entry.file_type)) {
        batch.files.push_back(entry.inode);
      }
    }
  }
  co_return batch;
}

}  // namespace

Task<Result<RecordConverter::Cursor>> RecordConverter::read_cursor() {
  const Bytes bytes = CO_TRY(co_await system_files_.read_file(SystemFile::kConversionCursor));
  co_return ByteReader(bytes).read<Cursor>();
}

Task<Result<>> RecordConverter::store_cursor(ByteSpan bytes) {
  const BackgroundGate::Permit change = co_await volume_.background_gate.acquire_permit();
  co_return co_await system_files_.update_file(SystemFile::kConversionCursor, [bytes](ByteSpan) {
    return Bytes(bytes.begin(), bytes.end());
  });
}

// The commit of a cursor also covers the conversions that precede it.
Task<> RecordConverter::store_cursor_periodically() {
  while (true) {
    co_await sleep_for(volume_.get_loop(), kCursorInterval);
    if (const Result<> result = co_await store_cursor(as_bytes(cursor_)); !result) {
      log_warning("cannot store the progress of the conversion: {}", result.error().to_string());
    }
  }
}

Task<Result<uint32_t>> RecordConverter::read_percent() {
  const Cursor cursor = CO_TRY(co_await read_cursor());
  const SpaceUsage usage = CO_TRY(co_await services_.space.get_usage());
  const uint64_t used_count = std::max<uint64_t>(usage.total_inodes - usage.free_inodes, 1);
  co_return std::min<uint64_t>(100 * cursor.current_count / used_count, 99);
}

Task<Result<>> RecordConverter::convert_records() {
  const Superblock& superblock = volume_.superblock;
  cursor_ = CO_TRY(co_await read_cursor());
  cursor_.current_count = cursor_.passed_count;
  std::set<GroupIndex> groups;
  std::vector<Task<Result<>>> reads;
  reads.reserve(superblock.group_count);
  for (uint64_t group = 0; group < superblock.group_count; ++group) {
    reads.push_back(skip_damaged_group(volume_, group, list_if_used(group, groups)));
  }
  CO_TRY(co_await run_all(volume_.get_loop(), std::move(reads), kMaxConcurrentReadCount));

  TaskScope scope(volume_.get_loop());
  scope.spawn(store_cursor_periodically());
  const uint64_t first_group = cursor_.next_record / superblock.records_per_group;
  for (const GroupIndex group : groups) {
    if (group < first_group) {
      continue;
    }
    BackgroundGate::Permit change = co_await volume_.background_gate.acquire_permit();
    CO_TRY(co_await skip_if_freed_or_damaged(
        "convert group", group,
        services_.space.get_groups().scrub_group(group, /*repairs=*/false)));
    change.reset();
    CO_TRY(co_await skip_if_freed_or_damaged("convert group", group, convert_group(group)));
  }
  for (const GroupIndex group : groups) {
    CO_TRY(co_await skip_damaged_group(volume_, group, convert_remaining_files(group)));
  }
  scope.cancel_all();
  CO_TRY(co_await store_cursor({}));
  co_return co_await volume_.log.commit();
}

Task<Result<>> RecordConverter::list_if_used(GroupIndex group, std::set<GroupIndex>& groups) const {
  if (!CO_TRY(co_await read_group_header(volume_, group)).is_unused()) {
    groups.insert(group);
  }
  co_return {};
}

Task<Result<>> RecordConverter::convert_group(GroupIndex group) {
  std::vector<InodeId> directories;
  const auto visit_record = [&](RecordNumber number, const Metadata& record) -> Task<Result<>> {
    const Result<InodeRecord> inode = decode_inode(record, volume_.superblock);
    if (number < cursor_.next_record || record.type == MetadataType::kFreeRecord ||
        (inode && !S_ISDIR(inode->fields.mode))) {
      return Result<>();
    }
    ++cursor_.current_count;
    if (inode) {
      directories.push_back({number, inode->fields.generation});
    }
    if (directories.size() < kDirectoryBatchSize) {
      return Result<>();
    }
    return convert_directories(std::exchange(directories, {}), number + 1);
  };
  CO_TRY(co_await scan_group_records(volume_, group, visit_record));
  co_return co_await convert_directories(
      std::move(directories), volume_.superblock.get_first_unit(group + 1, UnitKind::kRecord));
}

// No directory leads to an orphan, or to the files of a damaged directory. Quotas count them too.
Task<Result<>> RecordConverter::convert_remaining_files(GroupIndex group) {
  std::vector<InodeId> files;
  const auto visit_record = [&](RecordNumber number, const Metadata& record) -> Task<Result<>> {
    if (const Result<InodeRecord> inode = decode_inode(record, volume_.superblock);
        inode && !inode->fields.has_format_2) {
      files.push_back({number, inode->fields.generation});
    }
    if (files.size() < kFileBatchSize) {
      return Result<>();
    }
    return convert_inodes(std::exchange(files, {}), /*parent=*/0);
  };
  CO_TRY(co_await scan_group_records(volume_, group, visit_record));
  co_return co_await convert_inodes(std::move(files), /*parent=*/0);
}

Task<Result<>> RecordConverter::convert_directories(std::vector<InodeId> directories,
                                                    RecordNumber next_record) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(directories.size());
  for (const InodeId id : directories) {
    tasks.push_back(
        skip_if_freed_or_damaged("convert directory", id.number, convert_directory(id)));
  }
  CO_TRY(co_await run_all(volume_.get_loop(), std::move(tasks), kMaxConcurrentDirectoryCount));
  cursor_.next_record = next_record;
  cursor_.passed_count = cursor_.current_count;
  co_return {};
}

Task<Result<>> RecordConverter::convert_directory(InodeId id) {
  CO_TRY(co_await convert_inodes({id}, /*parent=*/0));
  for (uint64_t key = 0; key < kHashKeyCount;) {
    Result<EntryBatch> result = co_await read_entry_batch(services_, id, key, kFileBatchSize);
    if (!result && result.error().code == kErrorCorrupt) {
      result = co_await read_files_of_bucket(services_, id, key);
    }
    const EntryBatch batch = CO_TRY(std::move(result));
    CO_TRY(co_await convert_inodes(batch.files, id.number));
    cursor_.current_count += batch.files.size();
    key = batch.next_key;
  }
  count_probe("fs.directory_converted");
  release_directory_locks(services_, id);
  co_return {};
}

Task<Result<>> RecordConverter::convert_inodes(std::vector<InodeId> ids, RecordNumber parent) {
  const BackgroundGate::Permit change = co_await volume_.background_gate.acquire_permit();
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(ids.size());
  bool has_other_last_parent = false;
  for (const InodeId id : ids) {
    tasks.push_back(skip_if_freed_or_damaged("convert inode", id.number,
                                             convert_inode(id, parent, has_other_last_parent)));
  }
  CO_TRY(co_await run_all(volume_.get_loop(), std::move(tasks), kMaxConcurrentReadCount));
  if (has_other_last_parent) {
    CO_TRY(co_await flag_link_directory(services_, parent));
  }
  co_return co_await flush_and_release_inodes(services_, std::move(ids));
}

Task<Result<>> RecordConverter::convert_inode(InodeId id, RecordNumber parent,
                                              bool& has_other_last_parent) {
  const LockedInode inode = CO_TRY(co_await services_.inodes.lock(id, LockMode::kExclusive));
  const InodeFields& fields = inode->get_fields();
  const RecordNumber last_parent = fields.last_parent != 0 ? fields.last_parent : parent;
  has_other_last_parent |= S_ISREG(fields.mode) && parent != 0 && last_parent != parent;
  if (!fields.is_being_freed &&
      (!fields.has_format_2 || (fields.link_count > 0 && fields.last_parent != last_parent))) {
    CO_TRY(co_await services_.space.wait_for_admission(SpacePriority::kReclaim));
    count_probe("fs.inode_converted");
    inode->modify_fields().last_parent = last_parent;
    inode->serialize_if_dirty();
  }
  co_return {};
}

}  // namespace rollfs
