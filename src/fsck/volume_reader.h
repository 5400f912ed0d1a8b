// Reads metadata as it would be after the replay of the logs.
#pragma once

#include <map>
#include <vector>

#include "disk/block_device.h"
#include "format/block_checksum.h"
#include "format/log_entry.h"

namespace rollfs {

// Metadata that is damaged or was never written yields kErrorCorrupt. Any other error is the
// disk's.
class VolumeReader {
 public:
  VolumeReader(BlockDevice& disk, const Superblock& superblock)
      : disk_(disk), superblock_(superblock) {}

  // From now on each update replaces its sector, unless that or another one is newer.
  void add_updates(std::vector<SectorUpdate> updates);
  // From now on `content` replaces the bytes at `offset`, which are within one block.
  void add_block_restoration(uint64_t offset, Buffer content) {
    block_restorations_[offset] = std::move(content);
  }
  // Returns `data`, which was read from `first_block` on, with those replacements.
  [[nodiscard]] Buffer restore_blocks(BlockNumber first_block, Buffer data) const;

  [[nodiscard]] Task<Result<Metadata>> read_sector(uint64_t offset) const;
  [[nodiscard]] Task<Result<Metadata>> read_record(RecordNumber number) const;
  [[nodiscard]] Task<Result<Metadata>> read_block(BlockPointer pointer) const;
  // Returns `count` consecutive sectors, each with its own outcome.
  [[nodiscard]] Task<Result<std::vector<Result<Metadata>>>> read_sectors(uint64_t offset,
                                                                         size_t count) const;
  // Returns the index after the last of `count` sectors that this volume has written at home,
  // intact or not.
  [[nodiscard]] Task<Result<uint64_t>> find_written_end(uint64_t offset, uint64_t count) const;

 private:
  [[nodiscard]] Result<Metadata> decode(ByteSpan bytes, uint64_t offset) const;

  BlockDevice& disk_;
  const Superblock& superblock_;
  std::map<uint64_t, Metadata> updates_;           // By offset.
  std::map<uint64_t, Buffer> block_restorations_;  // By offset.
};

}  // namespace rollfs
