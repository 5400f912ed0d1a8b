#include "tools/disk_server/volatile_cache.h"

#include "base/probe.h"

namespace rollfs {
namespace {

constexpr uint64_t kRegionSize = BlockDevice::kMaxTransferSize;
// Beyond this capacity the oldest writes become durable, as in a real cache.
constexpr size_t kMaxUndoRecordCount = 1024;
constexpr size_t kMaxUndoSize = 64 * kMiB;

}  // namespace

template <typename Lock>
std::array<Lock, 2> VolatileCache::lock_regions(ImageRange range) {
  const size_t first = range.offset / kRegionSize % region_mutexes_.size();
  const size_t last = (range.get_end() - 1) / kRegionSize % region_mutexes_.size();
  return {Lock(region_mutexes_.at(std::min(first, last))),
          first == last ? Lock() : Lock(region_mutexes_.at(std::max(first, last)))};
}

Result<Buffer> VolatileCache::read(ImageRange range) {
  Buffer data = Buffer::allocate(range.size);
  const auto locks = lock_regions<std::shared_lock<std::shared_mutex>>(range);
  TRY(image_.read(range.offset, data.get_mutable_span()));
  return data;
}

Result<> VolatileCache::write(uint64_t offset, ByteSpan data, Durability durability) {
  const ImageRange range{offset, data.size()};
  const auto locks = lock_regions<std::unique_lock<std::shared_mutex>>(range);
  if (durability == Durability::kDurable) {
    remove_undo_records(range);
  } else {
    Buffer previous_data = Buffer::allocate(data.size());
    TRY(image_.read(offset, previous_data.get_mutable_span()));
    add_undo_record({offset, std::move(previous_data)});
  }
  return image_.write(offset, data);
}

void VolatileCache::flush() {
  const std::scoped_lock lock(undo_mutex_);
  undo_records_.clear();
  undo_size_ = 0;
}

Result<> VolatileCache::inject_power_loss(Random& random) {
  // Newest first, so that a sector ends with any one of its versions since the last durable one.
  for (auto record = undo_records_.rbegin(); record != undo_records_.rend(); ++record) {
    TRY(write_random_sectors(record->offset, record->previous_data.get_span(), random));
  }
  flush();
  return {};
}

Result<> VolatileCache::write_random_sectors(uint64_t offset, ByteSpan data, Random& random) {
  enum class Selection : uint8_t { kNone, kAll, kSome, kCount };
  const auto selection =
      static_cast<Selection>(random.generate_below(static_cast<uint64_t>(Selection::kCount)));
  if (selection != Selection::kSome) {
    return selection == Selection::kAll ? image_.write(offset, data) : Result<>();
  }
  count_probe("disk.torn_write");
  const size_t sector_size = image_.get_geometry().sector_size;
  for (size_t position = 0; position < data.size(); position += sector_size) {
    if (random.generate_below(2) == 0) {
      TRY(image_.write(offset + position, data.subspan(position, sector_size)));
    }
  }
  return {};
}

void VolatileCache::add_undo_record(UndoRecord record) {
  const std::scoped_lock lock(undo_mutex_);
  undo_size_ += record.previous_data.size();
  undo_records_.push_back(std::move(record));
  while (undo_records_.size() > kMaxUndoRecordCount || undo_size_ > kMaxUndoSize) {
    undo_size_ -= undo_records_.front().previous_data.size();
    undo_records_.pop_front();
  }
}

void VolatileCache::remove_undo_records(ImageRange range) {
  const std::scoped_lock lock(undo_mutex_);
  std::erase_if(undo_records_, [&](const UndoRecord& record) {
    const size_t size = record.previous_data.size();
    const bool overlaps = record.offset < range.get_end() && range.offset < record.offset + size;
    undo_size_ -= overlaps ? size : 0;
    return overlaps;
  });
}

}  // namespace rollfs
