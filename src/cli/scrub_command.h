// `rollfs scrub`: verifies a mounted volume.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_scrub_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
