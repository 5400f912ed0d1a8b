#include "fs/system/record_converter.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/space/record_scan.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kCursorInterval = 1s;
constexpr size_t kDirectoryBatchSize = 64;
constexpr size_t kFileBatchSize = 512;
// Together they leave room in the command queue for the heartbeat and for file operations.
constexpr size_t kMaxConcurrentDirectoryCount = 4;
constexpr size_t kMaxConcurrentReadCount = 16;

// Every reader accepts format 1, so a damaged structure need not stop the conversion.
Task<Result<>> skip_if_freed_or_damaged(std::string_view subject, uint64_t number,
                                        Task<Result<>> task) {
  const Result<> result = co_await task;
  if (!result && result.error().code == kErrorCorrupt) {
    log_error("cannot convert {} {}: {}", subject, number, result.error().to_string());
    co_return {};
  }
  co_return !result && result.error().code == ESTALE ? Result<>() : result;
}

}  // namespace

Task<Result<RecordConverter::Cursor>> RecordConverter::read_cursor() {
  const Bytes bytes = CO_TRY(co_await system_files_.read_file(SystemFile::kConversionCursor));
  co_return ByteReader(bytes).read<Cursor>();
}

Task<Result<>> RecordConverter::store_cursor(ByteSpan bytes) {
  return system_files_.update_file(SystemFile::kConversionCursor,
                                   [bytes](ByteSpan) { return Bytes(bytes.begin(), bytes.end()); });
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
  for (uint64_t group = cursor_.next_record / superblock.records_per_group;
       group < superblock.group_count; ++group) {
    reads.push_back(skip_if_freed_or_damaged("group", group, list_if_used(group, groups)));
  }
  CO_TRY(co_await run_all(volume_.get_loop(), std::move(reads), kMaxConcurrentReadCount));

  TaskScope scope(volume_.get_loop());
  scope.spawn(store_cursor_periodically());
  for (const GroupIndex group : groups) {
    CO_TRY(co_await skip_if_freed_or_damaged(
        "group", group, services_.space.get_groups().scrub_group(group, /*repairs=*/false)));
    CO_TRY(co_await skip_if_freed_or_damaged("group", group, convert_group(group)));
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

Task<Result<>> RecordConverter::convert_directories(std::vector<InodeId> directories,
                                                    RecordNumber next_record) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(directories.size());
  for (const InodeId id : directories) {
    tasks.push_back(skip_if_freed_or_damaged("directory", id.number, convert_directory(id)));
  }
  CO_TRY(co_await run_all(volume_.get_loop(), std::move(tasks), kMaxConcurrentDirectoryCount));
  cursor_.next_record = next_record;
  cursor_.passed_count = cursor_.current_count;
  co_return {};
}

Task<Result<>> RecordConverter::convert_directory(InodeId id) {
  CO_TRY(co_await convert_inodes({id}, /*parent=*/0));
  for (uint64_t key = 0; key < kHashKeyCount;) {
    std::vector<InodeId> files;
    key = CO_TRY(co_await list_files(id, key, files));
    CO_TRY(co_await convert_inodes(files, id.number));
    cursor_.current_count += files.size();
  }
  count_probe("fs.directory_converted");
  if (!services_.references.find(id.number)) {
    for (const LockType type :
         {LockType::kPendingNames, LockType::kDirectoryIndex, LockType::kInode}) {
      volume_.locks.release_when_idle(make_lock_name(type, id.number));
    }
  }
  co_return {};
}

// A name that becomes pending after the first batch is that of a new file.
Task<Result<uint64_t>> RecordConverter::list_files(InodeId id, uint64_t first_key,
                                                   std::vector<InodeId>& files) {
  const LockedDirectory directory = CO_TRY(
      co_await services_.resolver.lock_for_listing(id, /*cookie=*/first_key == 0 ? 0 : UINT64_MAX));
  uint64_t next_key = kHashKeyCount;
  const std::function<bool(const Bucket&)> collect_files = [&](const Bucket& bucket) {
    for (const BucketEntry& entry : bucket.get_entries()) {
      if (!S_ISDIR(entry.file_type) && get_hash_key(entry.hash) >= first_key) {
        files.push_back(entry.inode);
      }
    }
    if (files.size() < kFileBatchSize) {
      return true;
    }
    next_key = get_hash_key(bucket.get_entries().back().hash) + 1;
    return false;
  };
  if (!directory->get_fields().is_removed) {
    CO_TRY(co_await services_.directories.visit_buckets(directory, first_key, collect_files));
  }
  co_return next_key;
}

// One flush for all of `ids` writes adjacent records together.
Task<Result<>> RecordConverter::convert_inodes(std::vector<InodeId> ids, RecordNumber parent) {
  std::vector<Task<Result<>>> tasks;
  std::vector<uint64_t> offsets;
  for (const InodeId id : ids) {
    tasks.push_back(skip_if_freed_or_damaged("inode", id.number, convert_inode(id, parent)));
    offsets.push_back(volume_.superblock.get_record_offset(id.number));
  }
  CO_TRY(co_await run_all(volume_.get_loop(), std::move(tasks), kMaxConcurrentReadCount));
  CO_TRY(co_await volume_.log.flush_sectors(std::move(offsets)));
  for (const InodeId id : ids) {
    if (!services_.references.find(id.number)) {
      volume_.locks.release_when_idle(make_lock_name(LockType::kInode, id.number));
    }
  }
  co_return {};
}

Task<Result<>> RecordConverter::convert_inode(InodeId id, RecordNumber parent) {
  const LockedInode inode = CO_TRY(co_await services_.inodes.lock(id, LockMode::kExclusive));
  const InodeFields& fields = inode->get_fields();
  const RecordNumber last_parent = fields.last_parent != 0 ? fields.last_parent : parent;
  if (fields.link_count > 0 && (!fields.has_format_2 || fields.last_parent != last_parent)) {
    CO_TRY(co_await volume_.log.wait_for_capacity());
    count_probe("fs.inode_converted");
    inode->modify_fields().last_parent = last_parent;
    inode->serialize_if_dirty();
  }
  co_return {};
}

}  // namespace rollfs
