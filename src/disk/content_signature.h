// Recognizes data of other software on a disk, before a command overwrites or reserves it.
#pragma once

#include <string>

#include "base/result.h"

namespace rollfs {

// Fails with EEXIST if `location` is a block device on which libblkid finds a filesystem, a RAID or
// LVM member or a partition table. Blocks.
Result<> check_no_foreign_signature(const std::string& location);

}  // namespace rollfs
