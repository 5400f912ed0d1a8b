// The passes of a check, in the order in which they run. Each fails only on an I/O error.
#pragma once

#include "format/dead_list.h"
#include "format/view.h"
#include "fsck/check_context.h"

namespace rollfs {

// Runs all of the following.
Task<Result<FsckReport>> run_check_passes(EventLoop& loop, BlockDevice& disk,
                                          const Superblock& superblock, const View& view,
                                          ProgressHandler handle_progress,
                                          bool verifies_data = false);

// Runs all of the following but the last.
Task<Result<>> scan_volume(CheckContext& context, const View& view);

// Makes the reader return what the replay of the logs would write.
Task<Result<>> load_logs(CheckContext& context, const View& view);

// Reads the slot headers and tables, and claims their unused units.
Task<Result<>> check_slots(CheckContext& context);

// Reads the group headers and all allocated records sequentially. Summarizes each inode, and checks
// and claims the blocks of each file. A further call retries the unreadable groups.
Task<Result<>> scan_inodes(CheckContext& context);

// Walks the directories from the root and the orphans, compares the entries with the inodes, and
// claims the records that it reaches.
Task<Result<>> check_namespace(CheckContext& context);

// Compares the claims with each other, with the bitmaps and with the counters.
Task<Result<>> check_allocation(CheckContext& context);
// Its first step: verifies and claims the blocks of the system files.
Task<Result<>> check_system_files(CheckContext& context);
// Its second step: claims the records of the quota table, and compares the counters with the
// inodes.
Task<Result<>> check_quotas(CheckContext& context);
// Its third step: verifies and claims what only snapshots have.
Task<Result<>> check_snapshots(CheckContext& context);

// These take a damaged file for an empty one. The first sets the snapshots of `context`.
Task<Result<>> load_snapshot_table(CheckContext& context);
Task<Result<DeadListIndex>> read_dead_list_index(const CheckContext& context);
Task<Result<Bytes>> read_intact_file(const CheckContext& context, SystemFile name);  // Or its copy.
// Requires load_snapshot_table() and a scan of the records.
bool is_snapshot_table_lost(const CheckContext& context);
// Returns the system record, with the type kUnwritten if it has never been written.
Task<Result<Metadata>> read_system_sector(const CheckContext& context);

}  // namespace rollfs
