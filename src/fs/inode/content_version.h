// Identifies the data of a file without reading it.
#pragma once

#include "fs/inode/inode_cache.h"

namespace rollfs {

// The file has no unwritten data.
Task<Result<ContentVersion>> compute_content_version(InodeCache& inodes, InodeId id);

}  // namespace rollfs
