// Reads the header of an allocation group and its copy.
#pragma once

#include "fsck/check_context.h"

namespace rollfs {

// Sets `header` and `header_damage` in the state of the group. Fails with kErrorCorrupt if
// neither is intact.
Task<Result<>> read_group_header(CheckContext& context, GroupIndex group);

}  // namespace rollfs
