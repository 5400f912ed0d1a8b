#include "fs/inode/range_reader.h"

#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/policy/hint.h"

namespace rollfs {

RangeReader::RangeReader(Volume& volume, Callbacks callbacks)
    : volume_(volume), ranges_(volume.locks.get_ranges()), callbacks_(std::move(callbacks)) {}

bool RangeReader::should_lock_range(RecordNumber number) const {
  return !callbacks_.is_cached(number) && !ranges_.is_readable(number) &&
         !ranges_.has_request(number) &&
         apply_hint(volume_, !missed_ranges_.contains(number / LockRanges::kSize));
}

Task<> RangeReader::try_lock_range(RecordNumber number, bool is_directory) {
  if (!co_await ranges_.try_acquire_range(number)) {
    count_probe("fs.range_denied");
    missed_ranges_.insert(number / LockRanges::kSize);
  } else if (!is_directory) {
    first_files_.insert(number);
  }
}

void RangeReader::record_miss(RecordNumber number, const InodeFields& fields) {
  if (ranges_.is_readable(number)) {
    return;
  }
  const uint64_t index = number / LockRanges::kSize;
  const bool is_old =
      fields.change_time <= to_timestamp(volume_.get_loop().get_wall_time() - (2 * kMinAge));
  if (apply_hint(volume_, is_old && missed_ranges_.contains(index))) {
    missed_ranges_.erase(index);
    ranges_.request_range(number);
  } else if (is_old) {
    missed_ranges_.insert(index);
  }
}

bool RangeReader::should_read_range(RecordNumber number) const {
  return ranges_.is_implied(make_lock_name(LockType::kInode, number)) &&
         apply_hint(volume_, !first_files_.contains(number) &&
                                 !read_ranges_.contains(number / LockRanges::kSize));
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
  const TimePoint start_time = volume_.get_loop().get_time();
  const bool was_unwritten = ranges_.is_unwritten_since(number, start_time);
  const Result<std::vector<SectorPtr>> sectors = co_await volume_.log.load_sectors(
      superblock.get_record_offset(first), guards.back().first - first + 1);
  const SectorFinder find_sector = [&](RecordNumber record) {
    return record >= first && record - first < sectors->size() ? (*sectors)[record - first]
                                                               : nullptr;
  };
  // A lock that is still implied has kept the range throughout the read.
  const bool is_unchanged = was_unwritten && ranges_.is_unwritten_since(number, start_time) &&
                            ranges_.is_implied(make_lock_name(LockType::kInode, first));
  for (const auto& [record, guard] : guards) {
    if (sectors && (*sectors)[record - first]->get_content().type == MetadataType::kInode) {
      callbacks_.accept_record(record, (*sectors)[record - first]);
      if (is_unchanged) {
        accept_directory_(record, find_sector);
      }
    } else {
      volume_.locks.release_when_idle(make_lock_name(LockType::kInode, record));
    }
  }
}

}  // namespace rollfs
