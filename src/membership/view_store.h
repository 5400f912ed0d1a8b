// The two copies of the view record on the disk.
#pragma once

#include <memory>

#include "disk/block_device.h"
#include "format/view_codec.h"

namespace rollfs {

using ViewPointer = std::shared_ptr<const View>;

// A read can return a view whose write has not completed, and which a power loss may still undo.
// Members therefore act only on read_committed_view() and read_view_as_holder().
class ViewStore {
 public:
  ViewStore(BlockDevice& disk, const Superblock& superblock)
      : disk_(disk), superblock_(superblock) {}

  // Reads two sectors.
  Task<Result<ViewRecordHeader>> read_newest_header();
  Task<Result<ViewPointer>> read_newest_view();
  // Returns the newest view that is known to be durable, given that `committed_epoch` is.
  Task<Result<ViewPointer>> read_committed_view(uint64_t committed_epoch);
  // For the reservation holder: makes the last write of its predecessor durable, and returns the
  // newest view.
  Task<Result<ViewPointer>> read_view_as_holder();
  // False if the copy that does not hold the view of `epoch` is torn, damaged or newer.
  Task<Result<bool>> has_intact_other_copy(uint64_t epoch);
  // True if a copy has a view before `epoch`, or one that was never committed. Reads two sectors.
  Task<bool> has_older_copy(uint64_t epoch);

  // For the reservation holder. Every earlier view must be durable. Under protocol 1.3 it writes
  // both copies, one after the other, since a late write can replace either with an older view.
  Task<Result<>> write_view(const View& view);

 private:
  // Returns the valid headers, newest first; at least one.
  Task<Result<std::vector<ViewRecordHeader>>> read_headers();
  Task<Result<ViewPointer>> read_record(ViewRecordHeader header);

  BlockDevice& disk_;
  const Superblock& superblock_;
  // The last record read, for as long as a caller keeps it.
  ViewRecordHeader cached_header_;
  std::weak_ptr<const View> cached_view_;
};

}  // namespace rollfs
