// Gives a metadata sector whose home is unreadable a new content.
#pragma once

#include "fs/volume.h"

namespace rollfs {

// The caller holds the lock of the sector in EX. Replay leaves a damaged home unchanged, so this
// writes it directly. The version is the time in nanoseconds, which exceeds those in all logs.
inline Task<Result<SectorPtr>> replace_sector(const Volume& volume, uint64_t offset,
                                              MetadataType type, Bytes payload) {
  const WallTime now = volume.get_loop().get_wall_time();
  Metadata content{type, static_cast<uint64_t>(now.time_since_epoch().count()), std::move(payload)};
  CO_TRY(co_await volume.get_device().write_sector(offset, content));
  co_return std::make_shared<Sector>(offset, std::move(content));
}

}  // namespace rollfs
