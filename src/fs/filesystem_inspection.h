// What the filesystem reports to an operator, from its caches alone.
#pragma once

#include <optional>

#include "base/units.h"
#include "format/inode.h"

namespace rollfs {

struct PendingOrphan {
  InodeId id;
  TimePoint start_time;  // When this process became responsible for it.
};

struct RecordInspection {
  bool is_referenced = false;
  std::optional<InodeFields> inode;              // If the record is a cached inode.
  std::optional<RecordNumber> bucket_directory;  // If it is a cached bucket.
};

}  // namespace rollfs
