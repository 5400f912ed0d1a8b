// How much of the reserve a removal of data may use. Defined in file_ranges.cpp.
#pragma once

#include "fs/inode/inode_cache.h"
#include "fs/space/space_manager.h"

namespace rollfs {

// For an operation that zeroes the bytes [begin, end) and, unless `keeps_blocks`, frees their whole
// blocks.
Task<Result<SpacePriority>> choose_removal_priority(Inode& inode, uint64_t begin, uint64_t end,
                                                    bool keeps_blocks);

}  // namespace rollfs
