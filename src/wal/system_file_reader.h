// Follows the blocks of a system file, for a node and for fsck.
#pragma once

#include <functional>

#include "format/system_files.h"
#include "runtime/task.h"

namespace rollfs {

struct SystemFileContent {
  Bytes bytes;                      // Empty if the file is damaged.
  std::vector<BlockNumber> blocks;  // Those before the first damaged one.
  std::optional<Error> damage;
};

// `read_block` verifies the checksum. Fails only with an error other than kErrorCorrupt.
Task<Result<SystemFileContent>> read_system_file(
    BlockPointer first, const Superblock& superblock,
    std::function<Task<Result<Metadata>>(BlockPointer)> read_block);

}  // namespace rollfs
