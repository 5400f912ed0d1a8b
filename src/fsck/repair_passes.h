// The passes of a repair after salvage_logs(), in their order. Each fails only on an I/O error.
#pragma once

#include "fsck/bitmap.h"
#include "fsck/repair_context.h"

namespace rollfs {

// Reads which units the slot tables list as unused, or as those of orphans. Read-only.
Task<Result<>> read_unused_units(RepairContext& context);
// Returns nothing if the bitmap is damaged, or contradicts its header and so may have lost a write.
Task<Result<std::optional<Bitmap>>> read_verified_record_bitmap(const RepairContext& context,
                                                                GroupIndex group);
// False if a slot table, or the header or the bitmap of its group, has `record` as free. Damage
// counts as allocated.
Task<Result<bool>> is_record_in_use(const RepairContext& context, RecordNumber record);

// Finds the inodes and buckets by their content, whatever the bitmaps say. Read-only.
Task<Result<>> scan_records(RepairContext& context);
// Three steps of scan_records(). The first finds the quota limits and the snapshot table if record
// 0 has lost them. The last keeps only those, since the repair outdates the rest.
Task<Result<>> recover_system_record(RepairContext& context);
Task<Result<>> salvage_snapshot_table(RepairContext& context);
Task<Result<>> erase_system_files(RepairContext& context);
// Returns the listed damage that no repair can undo, which is that of the content of files.
Task<Result<DamageList>> read_file_damage(const CheckContext& context);
// A step of scan_records(): claims the blocks of one inode, and notes its corrections.
Task<Result<>> inspect_inode(RepairContext& context, RecordNumber number, InodeRecord inode);

// Decides which entries stay, and which inodes go to lost+found or are freed. Read-only.
// With `detects_stale_inodes`, it ends early if it finds inodes that a restore has discarded, and
// returns them: all reachable directories are intact, none names them, and their records are free.
Task<Result<std::vector<RecordNumber>>> connect_namespace(RepairContext& context,
                                                          bool detects_stale_inodes);

// Fills `context.unused_block_owners`, from the bitmaps and the result of read_unused_units().
// Sorts the claims. Read-only.
Task<Result<>> find_owners_of_unused_blocks(RepairContext& context);

// Claims what only snapshots reach, so that no later pass overwrites it, and sets
// `context.retention_entries`. Read-only. rewrite_inodes() repeats it for what it has replaced.
Task<Result<>> protect_snapshots(RepairContext& context);

// Creates lost+found, and reports and writes every inode in `context.rewrites`, with new metadata
// in unclaimed units. The write of the inode record switches from the old metadata to the new.
Task<Result<>> rewrite_inodes(RepairContext& context);

// Writes new dead lists from `context.retention_entries`, and `context.damage_list`.
Task<Result<>> rebuild_dead_lists(RepairContext& context);

// Writes a new quota table from `context.quota_usage`.
Task<Result<>> rebuild_quota_table(RepairContext& context);

// Makes the bitmaps and the group headers match the claims.
Task<Result<>> rebuild_groups(RepairContext& context);

// Empties every slot table, and gives slot 0 the usage of the volume and `context.slot_entries`.
Task<Result<>> rebuild_slots(RepairContext& context);

}  // namespace rollfs
