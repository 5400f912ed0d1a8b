// What a daemon passes on about a file with a writable descriptor, to classify its next WRITE.
#pragma once

#include <map>

#include "fuse/data/cached_size.h"
#include "fuse/state/recovery_record.h"

namespace rollfs {

// The default values state nothing.
struct WriteHistory {
  SizeBounds append_offsets;  // Includes the offset at which an unfinished append continues.
  std::optional<uint32_t> last_write_size;  // An upper bound. See LockHistory.

  bool operator==(const WriteHistory&) const = default;
  static constexpr auto get_state_fields() {
    return std::tuple(&WriteHistory::append_offsets, &WriteHistory::last_write_size);
  }
};

// Stores the values of `history` that differ from `previous`. Each is valid without the others.
void update_recorded_history(RecoveryRecord& record, KernelInodeId inode,
                             const WriteHistory& previous, const WriteHistory& history);
std::map<KernelInodeId, WriteHistory> read_recorded_histories(RecoveryRecord& record);

}  // namespace rollfs
