// Reads the allocated records of a mounted volume from their home, without locks.
#pragma once

#include <functional>

#include "format/group.h"
#include "fs/volume.h"

namespace rollfs {

using RecordVisitor = std::function<Task<Result<>>(RecordNumber, const Metadata&)>;

// Returns the newer of the header and its copy.
Task<Result<GroupHeader>> read_group_header(const Volume& volume, GroupIndex group);

// Skips damaged records, and fails with kErrorCorrupt for a damaged group.
Task<Result<>> scan_group_records(const Volume& volume, GroupIndex group,
                                  RecordVisitor visit_record);

}  // namespace rollfs
