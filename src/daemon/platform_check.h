// Compares this process with the supported configuration of docs/limits.md.
#pragma once

#include <optional>
#include <string>

namespace rollfs {

// Returns a sentence that names each unmet requirement, if there is any.
std::optional<std::string> describe_unsupported_platform();

}  // namespace rollfs
