// rollfs tree, and rollfs snapshot restore
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_tree_command(CLI::App& app, CommandAction& action);
void add_snapshot_restore_command(CLI::App& snapshot_command, CommandAction& action);

// Adds --json and --threads.
void add_tree_options(CLI::App& command, bool& prints_json, size_t& thread_count);

}  // namespace rollfs
