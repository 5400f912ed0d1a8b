// `rollfs mount`: joins the cluster and mounts the volume.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_mount_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
