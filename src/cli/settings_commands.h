// `rollfs tune` and `rollfs enable-acls`.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_settings_commands(CLI::App& app, CommandAction& action);

}  // namespace rollfs
