// Options whose text a function of base/parse.h converts.
#pragma once

#include "cli/command.h"

namespace rollfs {

// Stores the result of `parse` in `target`, which must outlive `command`.
template <typename Target, typename Value>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Target& target,
                               Result<Value> (*parse)(std::string_view),
                               const std::string& description) {
  const auto store_value = [&target, name, parse](const std::string& text) {
    const Result<Value> value = parse(text);
    if (!value) {
      throw CLI::ValidationError(name, value.error().to_string());
    }
    target = *value;
  };
  return command.add_option_function<std::string>(name, store_value, description);
}

}  // namespace rollfs
