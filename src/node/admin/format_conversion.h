// Converts an unmounted volume to disk format 2, the only one that a mount serves. See
// docs/upgrades.md#disk-format-1.
#pragma once

#include "node/node_options.h"

namespace rollfs {

enum class ConversionOutcome : uint8_t { kConverted, kAlreadyConverted };

// Fails with EMEDIUMTYPE, followed by `remedy`, if the volume has format 1 or an unfinished
// conversion.
Result<> check_disk_format(const Superblock& superblock, std::string_view remedy);

// Joins the volume as its only member, which replays the logs of a crashed volume. Then sets
// Superblock::has_format_2 and is_converting, converts the records, and clears is_converting.
// Invariant: the filesystem runs only with has_format_2, and no mount runs with is_converting.
//
// Continues an interrupted conversion, also that of release 1.3. Fails with EBUSY, and changes
// nothing, if the volume is mounted. `report_percent` is called periodically.
Task<Result<ConversionOutcome>> convert_volume(Environment environment, NodeOptions options,
                                               std::function<void(uint32_t)> report_percent = {});

}  // namespace rollfs
