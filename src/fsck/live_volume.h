// Lets a command that is no member read a volume whose layout the members can change.
#pragma once

#include <functional>

#include "disk/block_device.h"
#include "format/superblock.h"
#include "format/view.h"
#include "runtime/event_loop.h"

namespace rollfs {

// The device applies the redirections of the view.
using LiveVolumeReader =
    std::function<Task<Result<>>(BlockDevice&, const Superblock&, const View&)>;

// Runs `read_volume`, and again if the volume has grown or its redirections have changed meanwhile.
Task<Result<>> read_live_volume(EventLoop& loop, BlockDevice& disk, LiveVolumeReader read_volume);

}  // namespace rollfs
