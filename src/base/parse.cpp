#include "base/parse.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <limits>
#include <ranges>
#include <span>

namespace rollfs {
namespace {

struct Unit {
  std::string_view suffix;
  uint64_t multiplier;
};

constexpr auto kSizeUnits =
    std::to_array<Unit>({{"", 1}, {"K", kKiB}, {"M", kMiB}, {"G", kGiB}, {"T", kTiB}});
constexpr auto kCountUnits =
    std::to_array<Unit>({{"", 1}, {"K", 1'000}, {"M", 1'000'000}, {"G", 1'000'000'000}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"us", Duration(1us).count()},
                                                     {"ms", Duration(1ms).count()},
                                                     {"s", Duration(1s).count()},
                                                     {"m", Duration(1min).count()},
                                                     {"min", Duration(1min).count()},
                                                     {"h", Duration(1h).count()},
                                                     {"d", Duration(24h).count()}});

// Returns nothing unless `text` is a decimal number followed by one of `units`, with a product
// below 2^63. A fraction needs a suffix, and the product is rounded down.
std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  std::string digits(text.substr(0, text.find_first_not_of("0123456789.")));
  const auto unit = std::ranges::find(units, text.substr(digits.size()), &Unit::suffix);
  const size_t point_index = std::min(digits.find('.'), digits.size());
  digits.erase(point_index, 1);
  const std::optional<uint64_t> count = parse_integer<uint64_t>(digits);
  if (!count || unit == units.end() || (unit->multiplier == 1 && point_index < digits.size())) {
    return std::nullopt;
  }
  __uint128_t product = __uint128_t{*count} * unit->multiplier;
  for (size_t index = point_index; index < digits.size(); ++index) {
    product /= 10;
  }
  return product <= std::numeric_limits<int64_t>::max() ? std::optional<uint64_t>(product)
                                                        : std::nullopt;
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  std::string normalized = boost::to_upper_copy(std::string(text));
  if (normalized.ends_with("IB") && normalized.find_first_of("KMGT") != std::string::npos) {
    normalized.resize(normalized.size() - 2);
  }
  if (const std::optional<uint64_t> size = parse_quantity(normalized, kSizeUnits)) {
    return *size;
  }
  return make_error(EINVAL,
                    "invalid size '{}': expected a number with an optional suffix K, M, G or T, "
                    "below 2^63 bytes",
                    text);
}

Result<uint64_t> parse_count(std::string_view text) {
  if (const std::optional<uint64_t> count =
          parse_quantity(boost::to_upper_copy(std::string(text)), kCountUnits)) {
    return *count;
  }
  return make_error(
      EINVAL, "invalid count '{}': expected a number with an optional suffix K, M or G", text);
}

Result<Duration> parse_duration(std::string_view text) {
  if (text == "0") {
    return Duration::zero();
  }
  if (const std::optional<uint64_t> nanoseconds = parse_quantity(text, kDurationUnits)) {
    return Duration(*nanoseconds);
  }
  return make_error(EINVAL,
                    "invalid duration '{}': expected a number with the suffix us, ms, s, m, h or "
                    "d, below 2^63 ns",
                    text);
}

std::string format_size(uint64_t size) {
  for (const Unit& unit : std::views::reverse(kSizeUnits)) {
    if (size >= unit.multiplier && unit.multiplier > 1) {
      return fmt::format("{:.1f} {}iB",
                         static_cast<double>(size) / static_cast<double>(unit.multiplier),
                         unit.suffix);
    }
  }
  return fmt::format("{} B", size);
}

}  // namespace rollfs
