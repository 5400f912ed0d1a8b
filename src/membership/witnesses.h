// The members whose links stand for those to the whole cluster.
#pragma once

#include "format/view.h"

namespace rollfs {

// Returns up to 8 members other than `own_id` from all parts of `view`, since neighbors tend to
// share a switch and a disk path.
std::vector<NodeId> list_witnesses(const View& view, NodeId own_id);

}  // namespace rollfs
