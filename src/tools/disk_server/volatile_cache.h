// The behaviour of a volatile write cache, and the atomicity of sectors, on top of an Image.
#pragma once

#include <array>
#include <deque>
#include <mutex>
#include <shared_mutex>

#include "base/buffer.h"
#include "disk/block_device.h"
#include "runtime/random.h"
#include "tools/disk_server/image.h"

namespace rollfs {

// Every write goes to the image at once. A volatile one also leaves an undo record with the
// previous contents, from which a power loss restores sectors. Thread-safe.
class VolatileCache {
 public:
  explicit VolatileCache(Image& image) : image_(image) {}

  // Sizes are positive and at most BlockDevice::kMaxTransferSize.
  Result<Buffer> read(ImageRange range);
  Result<> write(uint64_t offset, ByteSpan data, Durability durability);
  void flush();

  // Keeps, loses or tears each unflushed write. No other call may be concurrent.
  Result<> inject_power_loss(Random& random);
  // Writes all, none or some of the sectors of `data`. No other call may be concurrent.
  Result<> write_random_sectors(uint64_t offset, ByteSpan data, Random& random);

 private:
  struct UndoRecord {
    uint64_t offset;
    Buffer previous_data;
  };

  // Returns the locks of the one or two regions that `range` overlaps.
  template <typename Lock>
  std::array<Lock, 2> lock_regions(ImageRange range);
  void add_undo_record(UndoRecord record);
  void remove_undo_records(ImageRange range);

  Image& image_;
  // The host does not make a read atomic with respect to a write, even within a sector.
  std::array<std::shared_mutex, 251> region_mutexes_;
  std::mutex undo_mutex_;
  std::deque<UndoRecord> undo_records_;  // Oldest first.
  size_t undo_size_ = 0;
};

}  // namespace rollfs
