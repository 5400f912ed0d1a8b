// The process that runs a node and serves its mount.
#pragma once

#include "fuse/supervisor.h"
#include "node/mount_options.h"

namespace rollfs {

// Joins the cluster on `disk_location` and serves until the mount is removed or a termination
// signal arrives. Then leaves the cluster. The process must exit next.
Result<> run_daemon(const DaemonContext& context, const std::string& disk_location,
                    const MountOptions& options);

}  // namespace rollfs
