// The passes of a repair, in the order in which they run. Each fails only on an I/O error.
#pragma once

#include "fsck/repair_context.h"

namespace rollfs {

// Writes home what is intact of every log that is open or has a damaged header, and closes it.
Task<Result<>> salvage_logs(RepairContext& context);

// Finds the inodes and buckets by their content, whatever the bitmaps say. Read-only.
Task<Result<>> scan_records(RepairContext& context);
// A step of scan_records(): claims the blocks of one inode, and notes its corrections.
Task<Result<>> inspect_inode(RepairContext& context, RecordNumber number, InodeRecord inode);

// Decides which entries stay, and which inodes go to lost+found or are freed. Read-only.
Task<Result<>> connect_namespace(RepairContext& context);

// Creates lost+found, and writes every inode in `context.rewrites` with new metadata in unclaimed
// units. The write of the inode record switches from the old metadata to the new.
Task<Result<>> rewrite_inodes(RepairContext& context);

// Makes the bitmaps and the group headers match the claims.
Task<Result<>> rebuild_groups(RepairContext& context);

// Empties every slot table, and gives slot 0 the usage of the volume.
Task<Result<>> rebuild_slots(RepairContext& context);

}  // namespace rollfs
