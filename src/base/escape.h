// Makes untrusted text, such as a file name, safe for one line of a log or a terminal.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>

namespace rollfs {

// `text` is UTF-8, in which the C1 controls are 0xc2 followed by a byte below 0xa0.
inline std::string escape_control_characters(std::string_view text) {
  std::string output;
  for (size_t index = 0; index < text.size(); ++index) {
    const auto byte = static_cast<uint8_t>(text[index]);
    if (byte == 0xc2 && index + 1 < text.size() && static_cast<uint8_t>(text[index + 1]) < 0xa0) {
      output += fmt::format("\\xc2\\x{:02x}", static_cast<uint8_t>(text[++index]));
    } else if (byte < 0x20 || byte == 0x7f || byte == '\\') {
      output += fmt::format("\\x{:02x}", byte);
    } else {
      output += text[index];
    }
  }
  return output;
}

}  // namespace rollfs
