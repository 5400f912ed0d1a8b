#include "base/result.h"

#include <system_error>

namespace rollfs {

std::string Error::to_string() const {
  return message.empty() ? std::generic_category().message(code) : message;
}

Failure add_context(const Error& error, std::string_view context) {
  return make_error(error.code, "{}: {}", context, error.to_string());
}

}  // namespace rollfs
