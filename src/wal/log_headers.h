// Reads and writes the header of a log, of which format 2 has two copies.
#pragma once

#include "wal/log_ring.h"

namespace rollfs {

struct StoredLogHeader {
  LogHeader header;                  // The copy of the highest generation.
  std::optional<Error> copy_damage;  // Set if the other copy is damaged.
};

// Fails with kErrorCorrupt if no copy is intact.
Task<Result<StoredLogHeader>> read_log_header(LogLocation log);

// Returns each copy of `header` with its offset.
std::vector<SectorUpdate> make_log_header_copies(const Superblock& superblock, SlotIndex slot,
                                                 const LogHeader& header);

// Returns the closed header that follows `previous`, in the format of the volume. It has a copy of
// the slot header at home or, if that is damaged, keeps the one of `previous`.
Task<Result<LogHeader>> make_closed_log_header(LogLocation log, LogHeader previous);

// Writes all copies. They are durable on return.
Task<Result<>> write_log_header(LogLocation log, LogHeader header);

// Marks the log as empty: writes make_closed_log_header().
Task<Result<>> close_log(LogLocation log, LogHeader previous);

}  // namespace rollfs
