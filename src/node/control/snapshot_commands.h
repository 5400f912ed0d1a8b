// The control commands of snapshots. They return the objects that docs/snapshots.md describes.
#pragma once

#include "node/control/control_server.h"
#include "node/node.h"

namespace rollfs {

// Takes "name", and optionally "creation_time" with "creation_nanoseconds".
inline constexpr std::string_view kSnapshotCreateCommand = "snapshot_create";
inline constexpr std::string_view kSnapshotKeepCommand = "snapshot_keep";        // Takes "name".
inline constexpr std::string_view kSnapshotDestroyCommand = "snapshot_destroy";  // And "waits".
inline constexpr std::string_view kSnapshotListCommand = "snapshot_list";
// Takes "old_name", "new_name" and "first_record". Returns "old_epoch", "new_epoch", and the next
// changed "records" with "is_complete". Those are null if their list is damaged or lacks space.
inline constexpr std::string_view kSnapshotChangesCommand = "snapshot_changes";
// Takes "hourly", "daily" and "weekly".
inline constexpr std::string_view kSnapshotScheduleCommand = "snapshot_schedule";
// Returns the keys of the status, or fails after 1 s.
inline constexpr std::string_view kSnapshotSummaryCommand = "snapshot_summary";

// `node` must outlive `commands`.
void add_snapshot_commands(ControlCommandTable& commands, Node& node);

}  // namespace rollfs
