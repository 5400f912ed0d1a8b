// Which node serves the forwarded calls of a file.
#pragma once

#include "dlm/lock_table.h"
#include "fs/volume.h"

namespace rollfs {

// Returns the master of the kInode lock of `id`, which can be this node.
inline NodeId find_file_server(const View& view, InodeId id) {
  const ShardIndex shard = get_shard_index(make_lock_name(LockType::kInode, id.number));
  return view.find_member_in_slot(view.shards[shard].master)->id;
}

}  // namespace rollfs
