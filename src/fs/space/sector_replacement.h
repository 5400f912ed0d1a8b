// Gives a metadata sector whose home is unreadable a new content.
#pragma once

#include "fs/volume.h"

namespace rollfs {

// The caller holds the lock of the sector in EX.
inline Task<Result<SectorPtr>> replace_sector(const Volume& volume, uint64_t offset,
                                              MetadataType type, Bytes payload) {
  return volume.log.replace_damaged_sector(offset, type, std::move(payload));
}

}  // namespace rollfs
