// The consistency rules of a view.
#pragma once

#include "base/result.h"
#include "format/view.h"

namespace rollfs {

// Fails with EINVAL unless each timeout leaves room for the one before it.
Result<> validate_timeouts(const Timeouts& timeouts);

// Fails with kErrorCorrupt unless `view` is consistent, for a volume with `slot_count` slots.
Result<> validate_view(const View& view, SlotIndex slot_count);

}  // namespace rollfs
