// `rollfs fsck`: checks or repairs an unmounted volume.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_fsck_command(CLI::App& app, CommandAction& action);

// Prints the report. Fails if the volume is left with a problem.
Result<> run_fsck(const std::string& disk_url, bool prints_json, bool repairs_volume = false,
                  bool verifies_data = false);

}  // namespace rollfs
