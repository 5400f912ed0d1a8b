// Decodes the names of a RENAME request.
#pragma once

#include "fuse/protocol/request.h"
#include "fuse/state/inode_table.h"

namespace rollfs {

// Returns the present names of the files to which `request` gives a new one. With
// `includes_replaced_name`, it always returns both names.
std::vector<NameView> list_renamed_names(const Request& request,
                                         bool includes_replaced_name = false);

}  // namespace rollfs
