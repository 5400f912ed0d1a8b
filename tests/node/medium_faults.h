// The dropped writes and unreadable sectors that a volume of format 2 must survive without a loss.
#pragma once

#include <set>

#include "format/log_sector.h"
#include "sim_cluster/simulated_cluster.h"

namespace rollfs {

// Makes some sectors of the first ring of each log unreadable. From now on the disk also drops some
// writes of records, bitmaps and group headers, but none twice in a row.
inline void inject_medium_faults(SimulatedCluster& cluster) {
  const Superblock& superblock = cluster.get_superblock();
  Random& random = cluster.get_simulator().get_random();
  SectorFaults& faults = cluster.get_disk().get_sector_faults();
  const uint64_t sector_count = get_mirrored_ring_size(superblock) / superblock.sector_size;
  for (size_t index = 0; index < size_t{4} * superblock.slot_count; ++index) {
    faults.add_unreadable_sector(
        get_mirrored_ring_offset(superblock, index % superblock.slot_count, 0) +
        (random.generate_below(sector_count) * superblock.sector_size));
  }
  faults.set_dropped_writes([&superblock, &random, dropped_offsets = std::set<uint64_t>()](
                                uint64_t offset, ByteSpan /*data*/) mutable {
    return offset >= superblock.get_group_offset(0) &&
           !superblock.is_valid_block_range(offset / kBlockSize, 1) &&
           offset != superblock.get_backup_offset() && dropped_offsets.erase(offset) == 0 &&
           random.generate_below(16) == 0 && dropped_offsets.insert(offset).second;
  });
}

}  // namespace rollfs
