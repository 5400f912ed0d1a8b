// Reading and replacement of whole text files.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace rollfs {

// Returns the contents from `offset` to the end.
Result<std::string> read_text_file(const std::filesystem::path& path, uint64_t offset = 0);

// A concurrent reader sees either the previous or the new contents.
Result<> replace_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace rollfs
