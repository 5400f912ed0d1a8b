// `rollfs bench`: workloads that verify and measure any mounted filesystem.
#pragma once

#include "cli/command.h"

namespace rollfs {

void add_bench_command(CLI::App& app, CommandAction& action);

}  // namespace rollfs
