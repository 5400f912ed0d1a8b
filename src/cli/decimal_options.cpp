#include "cli/decimal_options.h"

#include "base/parse.h"

namespace rollfs {
namespace {

// Returns an error message, or nothing.
std::string normalize_integer(std::string& text) {
  if (const std::optional<uint64_t> value = parse_integer<uint64_t>(text)) {
    text = std::to_string(*value);
  } else if (const std::optional<int64_t> negative_value = parse_integer<int64_t>(text)) {
    text = std::to_string(*negative_value);
  } else {
    return fmt::format("'{}' is not a decimal integer", text);
  }
  return {};
}

}  // namespace

void require_decimal_options(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (const std::string type = option->get_type_name();
        option->get_expected_min() > 0 && (type.starts_with("INT") || type.starts_with("UINT"))) {
      option->transform(CLI::Validator(normalize_integer, ""));
    }
  }
  for (CLI::App* subcommand : command.get_subcommands(nullptr)) {
    require_decimal_options(*subcommand);
  }
}

}  // namespace rollfs
