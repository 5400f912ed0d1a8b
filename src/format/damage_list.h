// The content of the system file that lists the known damage of a volume.
#pragma once

#include <string>
#include <vector>

#include "format/superblock.h"

namespace rollfs {

struct DamageEntry {
  // The `version` of a directory whose files may lack names, until a repair has succeeded.
  static constexpr uint64_t kUnfinishedRepair = UINT64_MAX;

  // Number 0 stands for a structure outside the files, and the generation then tells them apart.
  InodeId inode;
  RecordNumber parent = 0;  // A directory that lists the inode, or 0.
  // The lowest version of the inode that needs another check; 0 if its record is damaged.
  uint64_t version = 0;
  // The lowest and the highest file block or hash key at which a check has failed.
  uint64_t first_key = 0;
  uint64_t last_key = 0;
  Timestamp detection_time;
  std::string path;  // From the root of the volume. Empty if unknown.
  std::string cause;

  bool operator==(const DamageEntry&) const = default;
};

using DamageList = std::vector<DamageEntry>;

Bytes encode_damage_list(const DamageList& entries);
Result<DamageList> decode_damage_list(ByteSpan bytes);

}  // namespace rollfs
