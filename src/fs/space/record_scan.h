// Reads all allocated records of a mounted volume from their home, without locks.
#pragma once

#include <functional>

#include "fs/volume.h"

namespace rollfs {

using RecordVisitor = std::function<Task<Result<>>(RecordNumber, const Metadata&)>;

// Skips damaged records, and fails with kErrorCorrupt for a damaged group.
Task<Result<>> scan_records(const Volume& volume, RecordVisitor visit_record);

}  // namespace rollfs
