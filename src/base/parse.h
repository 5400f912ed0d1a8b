// Conversion of integers, sizes and durations from and to command-line text.
#pragma once

#include <charconv>
#include <concepts>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace rollfs {

// Returns nothing unless all of `text` is a decimal integer in the range of T.
template <std::integral T>
std::optional<T> parse_integer(std::string_view text) {
  T value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) {
    return std::nullopt;
  }
  return value;
}

// Parses a number of bytes with an optional suffix K, M, G or T (powers of 1024), in either case,
// such as "512", "1.5G" or "4MiB".
Result<uint64_t> parse_size(std::string_view text);

// Parses a number with an optional suffix K, M or G (powers of 1000), in either case.
Result<uint64_t> parse_count(std::string_view text);

// Parses a number with the suffix us, ms, s, m, min, h or d. "0" needs no suffix.
Result<Duration> parse_duration(std::string_view text);

// Returns text for display, such as "512 B" or "1.5 GiB".
std::string format_size(uint64_t size);

}  // namespace rollfs
