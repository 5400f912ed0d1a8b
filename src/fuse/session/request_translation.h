// Adapts the requests of an exported mount to the code that serves them.
#pragma once

#include "fuse/state/inode_table.h"
#include "fuse/state/request_queue.h"

namespace rollfs {

// Replaces each FuseNodeId in `request` with its KernelInodeId. Returns false if the request needs
// an inode that `table` lacks. In a FORGET, such an inode becomes 0.
//
// The LOOKUP of "." names a file that the kernel does not have. It becomes a request on the root,
// with the FuseNodeId as a further argument.
[[nodiscard]] bool translate_node_ids(PendingRequest& request, const InodeTable& table);

}  // namespace rollfs
