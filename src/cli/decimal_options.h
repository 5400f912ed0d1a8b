// Makes integer options decimal. CLI11 takes a leading 0 for octal, and 0x for hexadecimal.
#pragma once

#include "cli/command.h"

namespace rollfs {

// Applies to the options that `command` and its subcommands have by now.
void require_decimal_options(CLI::App& command);

}  // namespace rollfs
