// Random damage to the metadata of a simulated volume that no node has mounted.
#pragma once

#include <map>
#include <set>

#include "format/superblock.h"
#include "sim_disk/simulated_disk.h"

namespace rollfs {

// The earlier content of sectors and blocks, by offset.
using OldSectors = std::map<uint64_t, Bytes>;

struct DamageRecord {
  std::set<RecordNumber> inodes;             // The owners of the damaged structures.
  std::set<RecordNumber> misleading_inodes;  // Those whose damaged structure has a valid envelope.
  std::set<SlotIndex> log_slots;             // The slots whose log is damaged.
  bool is_detectable = true;                 // No damaged structure passes the checks of a node.
  std::string description;
};

OldSectors copy_metadata(const SimulatedDisk& disk, const Superblock& superblock);

// Picks `count` times a type of structure, one such structure and a kind of damage. Counts the
// probe "damage.TYPE.KIND" for each.
DamageRecord damage_metadata(SimulatedDisk& disk, const Superblock& superblock,
                             const OldSectors& old_sectors, Random& random, size_t count);

}  // namespace rollfs
