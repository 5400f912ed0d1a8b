// mkfs: creation of a volume on a disk.
#pragma once

#include "disk/block_device.h"
#include "format/superblock.h"
#include "runtime/environment.h"

namespace rollfs {

struct FormatOptions {
  bool is_forced = false;  // Overwrites an existing volume, provided that it is not in use.
  uint32_t root_user_id = 0;
  uint32_t root_group_id = 0;
  bool has_acls = false;
  // The volume starts at the newest supported protocol version that is at most this one.
  std::optional<ProtocolVersion> max_protocol;
  std::optional<uint32_t> format;  // Only tests of the conversion and of fsck use 1.
};

// Fails without changing the disk if a node uses it (EBUSY), or if it holds a volume and
// `is_forced` is false (EEXIST). An interrupted call leaves no valid superblock.
Task<Result<Superblock>> format_volume(Environment environment, BlockDevice& disk,
                                       FormatOptions options);

}  // namespace rollfs
