// `rollfs quota`: the limits of directory trees, users and groups.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_quota_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
