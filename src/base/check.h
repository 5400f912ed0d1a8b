// Invariant checks, enabled in every build. Invalid disk or network input is an Error instead.
#pragma once

namespace rollfs::detail {
[[noreturn]] void fail_check(const char* condition, const char* file, int line);
}  // namespace rollfs::detail

#define CHECK(...) \
  ((__VA_ARGS__) ? void() : ::rollfs::detail::fail_check(#__VA_ARGS__, __FILE__, __LINE__))
