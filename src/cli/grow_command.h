// `rollfs grow`: extends a mounted volume to the size of its device.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_grow_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
