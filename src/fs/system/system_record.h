// Replaces a system record that is damaged or has never been written.
#pragma once

#include "format/system_files.h"
#include "fs/volume.h"

namespace rollfs {

// Returns the pointers that stand for those of a record with the type kUnwritten, or of a damaged
// one if `is_damaged`.
SystemRecord make_replacement_record(const Volume& volume, bool is_damaged);
// Adds an entry to the damage list.
void report_lost_pointers(const Volume& volume);
// Writes the replacement, with an empty quota table. Requires the kSystemFiles lock in EX.
Task<Result<SectorPtr>> replace_system_record(const Volume& volume, bool is_damaged);

}  // namespace rollfs
