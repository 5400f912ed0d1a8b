// Error values and their propagation.
#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace rollfs {

// The disk rejected a write because the key of this node is not registered. Linux reports a SCSI
// reservation conflict with the same value.
inline constexpr int kErrorFenced = EBADE;
// A structure on the disk failed validation.
inline constexpr int kErrorCorrupt = EUCLEAN;

struct Error {
  int code = EIO;       // An errno value.
  std::string message;  // Names the cause with its values. Empty if `code` is the whole cause.

  // Returns `message`, or the description of `code` if there is no message.
  [[nodiscard]] std::string to_string() const;
};

template <typename T = void>
class [[nodiscard]] Result : public tl::expected<T, Error> {
 public:
  using tl::expected<T, Error>::expected;
};

using Failure = tl::unexpected<Error>;

inline Failure make_error(int code) { return Failure(Error{.code = code}); }

template <typename... Arguments>
Failure make_error(int code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return Failure(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Returns `error` with the message "<context>: <cause>".
Failure add_context(const Error& error, std::string_view context);

// Returns the current errno with the message "<context>: <description of errno>".
template <typename... Arguments>
Failure make_system_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const Error error{.code = errno};
  return add_context(error, fmt::format(format, std::forward<Arguments>(arguments)...));
}

namespace detail {
template <typename T>
T take_value(Result<T>& result) {
  if constexpr (!std::is_void_v<T>) {
    return std::move(*result);
  }
}
}  // namespace detail

}  // namespace rollfs

#define ROLLFS_TRY_WITH(return_keyword, ...)                           \
  ({                                                                   \
    auto try_result = (__VA_ARGS__);                                   \
    if (!try_result) [[unlikely]] {                                    \
      return_keyword ::rollfs::Failure(std::move(try_result.error())); \
    }                                                                  \
    ::rollfs::detail::take_value(try_result);                          \
  })

// Yields the value of a Result, or returns its error from the enclosing function or coroutine.
// Use one per statement, as the whole statement or as the initializer of a variable.
#define TRY(...) ROLLFS_TRY_WITH(return, __VA_ARGS__)
#define CO_TRY(...) ROLLFS_TRY_WITH(co_return, __VA_ARGS__)
