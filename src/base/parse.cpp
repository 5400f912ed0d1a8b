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

constexpr std::array<Unit, 5> kSizeUnits = {
    {{"", 1}, {"K", kKiB}, {"M", kMiB}, {"G", kGiB}, {"T", kTiB}}};
constexpr std::array<Unit, 3> kDurationUnits = {
    {{"us", Duration(1us).count()}, {"ms", Duration(1ms).count()}, {"s", Duration(1s).count()}}};

// Returns nothing unless `text` is an integer followed by one of `units`, with a product below
// 2^63.
std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  const size_t digit_count = std::min(text.find_first_not_of("0123456789"), text.size());
  const std::optional<uint64_t> count = parse_integer<uint64_t>(text.substr(0, digit_count));
  const auto unit = std::ranges::find(units, text.substr(digit_count), &Unit::suffix);
  if (!count || unit == units.end() ||
      *count > std::numeric_limits<int64_t>::max() / unit->multiplier) {
    return std::nullopt;
  }
  return *count * unit->multiplier;
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  if (const std::optional<uint64_t> size =
          parse_quantity(boost::to_upper_copy(std::string(text)), kSizeUnits)) {
    return *size;
  }
  return make_error(EINVAL,
                    "invalid size '{}': expected an integer with an optional suffix K, M, G or T, "
                    "below 2^63 bytes",
                    text);
}

Result<Duration> parse_duration(std::string_view text) {
  if (text == "0") {
    return Duration::zero();
  }
  if (const std::optional<uint64_t> nanoseconds = parse_quantity(text, kDurationUnits)) {
    return Duration(*nanoseconds);
  }
  return make_error(
      EINVAL,
      "invalid duration '{}': expected an integer with the suffix us, ms or s, below 2^63 ns",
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
