// Unwraps a Result that the rest of a test depends on.
#pragma once

#include <source_location>
#include <stdexcept>

#include "base/result.h"

namespace rollfs {

// Returns the value of `result`. An error ends the test as failed, also from a helper function.
template <typename T>
T require_value(Result<T> result, std::source_location location = std::source_location::current()) {
  if (!result) {
    throw std::runtime_error(fmt::format("{}:{}: {}", location.file_name(), location.line(),
                                         result.error().to_string()));
  }
  return detail::take_value(result);
}

}  // namespace rollfs
