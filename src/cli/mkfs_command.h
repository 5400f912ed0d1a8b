// `rollfs mkfs`: creates a volume.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_mkfs_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
