// Runs one coroutine on an opened disk, for the commands that work on an unmounted volume.
#pragma once

#include <functional>
#include <string>

#include "disk/block_device.h"
#include "fsck/fsck.h"
#include "runtime/environment.h"

namespace rollfs {

using DiskTask = std::function<Task<Result<>>(Environment environment, BlockDevice& disk)>;

// Returns the disk of the mount that contains `volume`, or else `volume` itself.
Result<std::string> resolve_disk(const std::string& volume);

Result<> run_disk_task(const std::string& disk_url, const DiskTask& task);

// Prints to standard error, at most every 2 s, and first after `initial_delay`.
ProgressHandler make_progress_printer(EventLoop& loop, Duration initial_delay);

}  // namespace rollfs
