#include "fs/inode/range_reader.h"

#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/policy/hint.h"

namespace rollfs {
namespace {

// The neighbors of a younger inode, such as a scratch file or a log, are likely to change too.
constexpr Duration kMinInodeAge = 2s;

}  // namespace

void RangeReader::record_miss(RecordNumber number, const InodeFields& fields) {
  if (ranges_.is_readable(number)) {
    return;
  }
  const uint64_t index = number / LockRanges::kSize;
  const bool is_old =
      fields.change_time <= to_timestamp(volume_.get_loop().get_wall_time() - kMinInodeAge);
  if (apply_hint(volume_, is_old && missed_ranges_.contains(index))) {
    missed_ranges_.erase(index);
    ranges_.request_range(number);
  } else if (is_old) {
    missed_ranges_.insert(index);
  }
}

bool RangeReader::should_read_range(RecordNumber number) const {
  return ranges_.is_implied(make_lock_name(LockType::kInode, number)) &&
         apply_hint(volume_, !read_ranges_.contains(number / LockRanges::kSize));
}

Task<> RangeReader::read_range(RecordNumber number) {
  const uint64_t index = number / LockRanges::kSize;
  if (!running_reads_.insert(index).second) {
    while (running_reads_.contains(index)) {
      co_await read_finished_.wait();
    }
    co_return;
  }
  const ScopeExit finish_read([&] {
    running_reads_.erase(index);
    read_ranges_.insert(index);
    read_finished_.notify_all();
  });

  // No node has a write mode on an implied lock, so its record is current at home.
  const Superblock& superblock = volume_.superblock;
  std::vector<std::pair<RecordNumber, LockGuard>> guards;
  for (uint64_t offset = 0; offset < LockRanges::kSize; ++offset) {
    const RecordNumber record = (index * LockRanges::kSize) + offset;
    if (superblock.is_valid_record(record) && !callbacks_.is_cached(record) &&
        record / superblock.records_per_group == number / superblock.records_per_group) {
      if (LockGuard guard = ranges_.acquire_if_implied(make_lock_name(LockType::kInode, record))) {
        guards.emplace_back(record, std::move(guard));
      }
    }
  }
  if (guards.empty()) {
    co_return;
  }
  count_probe("fs.range_read");
  const RecordNumber first = guards.front().first;
  const Result<std::vector<SectorPtr>> sectors = co_await volume_.log.load_sectors(
      superblock.get_record_offset(first), guards.back().first - first + 1);
  for (const auto& [record, guard] : guards) {
    if (sectors && (*sectors)[record - first]->get_content().type == MetadataType::kInode) {
      callbacks_.accept_record(record, (*sectors)[record - first]);
    } else {
      volume_.locks.release_when_idle(make_lock_name(LockType::kInode, record));
    }
  }
}

}  // namespace rollfs
