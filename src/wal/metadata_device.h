// Direct reads and writes of metadata at its home location, past the log.
#pragma once

#include <vector>

#include "disk/zero_filling_read.h"
#include "format/log_entry.h"

namespace rollfs {

// A read of metadata that is damaged or has a medium error fails with kErrorCorrupt.
class MetadataDevice {
 public:
  MetadataDevice(BlockDevice& disk, const Superblock& superblock)
      : disk_(disk), superblock_(superblock) {}

  // Returns `count` consecutive sectors. An unwritten one has the type kUnwritten and version 0.
  [[nodiscard]] Task<Result<std::vector<Metadata>>> read_sectors(uint64_t offset,
                                                                 size_t count) const;
  [[nodiscard]] Task<Result<Metadata>> read_sector(uint64_t offset) const;
  // As read_sectors(), but a sector that is damaged or has a medium error also counts as unwritten.
  [[nodiscard]] Task<Result<std::vector<Metadata>>> read_intact_sectors(uint64_t offset,
                                                                        size_t count) const;
  [[nodiscard]] Task<Result<Metadata>> read_intact_sector(uint64_t offset) const;
  [[nodiscard]] Task<Result<Metadata>> read_block(BlockNumber block) const;
  // The write is durable on return, and has been read back: see write_and_verify().
  [[nodiscard]] Task<Result<>> write_sector(uint64_t offset, const Metadata& metadata) const;
  // As write_sector(), with one command. Only each sector by itself is atomic.
  [[nodiscard]] Task<Result<>> write_adjacent_sectors(uint64_t offset,
                                                      std::span<const Metadata> sectors) const;
  // Writes in parallel.
  [[nodiscard]] Task<Result<>> write_sectors(EventLoop& loop,
                                             const std::vector<SectorUpdate>& sectors) const;

  [[nodiscard]] Buffer encode_block(BlockNumber block, const Metadata& metadata) const;

 private:
  [[nodiscard]] Result<Metadata> decode(ByteSpan bytes, uint64_t offset) const;
  [[nodiscard]] Buffer encode(uint64_t offset, size_t unit_size,
                              std::span<const Metadata> units) const;

  BlockDevice& disk_;
  const Superblock& superblock_;
};

}  // namespace rollfs
