#include "base/parse.h"

#include "support/result_matchers.h"

namespace rollfs {
namespace {

TEST(ParseTest, ParsesSizes) {
  EXPECT_EQ(parse_size("0").value(), 0);
  EXPECT_EQ(parse_size("513").value(), 513);
  EXPECT_EQ(parse_size("4K").value(), 4096);
  EXPECT_EQ(parse_size("3M").value(), 3 * kMiB);
  EXPECT_EQ(parse_size("2G").value(), 2 * kGiB);
  EXPECT_EQ(parse_size("2g").value(), 2 * kGiB);
  EXPECT_EQ(parse_size("200T").value(), 200 * kTiB);
  EXPECT_EQ(parse_size("1.5G").value(), 1536 * kMiB);
  EXPECT_EQ(parse_size("0.1K").value(), 102);
  EXPECT_EQ(parse_size("4MiB").value(), 4 * kMiB);
}

TEST(ParseTest, ParsesCounts) {
  EXPECT_EQ(parse_count("17").value(), 17);
  EXPECT_EQ(parse_count("2.5k").value(), 2500);
  EXPECT_EQ(parse_count("5M").value(), 5'000'000);
  EXPECT_EQ(get_error_code(parse_count("1.5")), EINVAL);
}

TEST(ParseTest, RejectsMalformedSize) {
  for (const char* text : {"", "K", "-1", "1.5", "1.2.3G", ".G", "5iB", "1 K", "1KB", "1P",
                           "8388608T", "99999999999999999999"}) {
    const Result<uint64_t> size = parse_size(text);
    ASSERT_EQ(get_error_code(size), EINVAL) << text;
    EXPECT_THAT(size.error().message, testing::HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(ParseTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("0").value(), 0s);
  EXPECT_EQ(parse_duration("500us").value(), 500us);
  EXPECT_EQ(parse_duration("20ms").value(), 20ms);
  EXPECT_EQ(parse_duration("300s").value(), 300s);
  EXPECT_EQ(parse_duration("0.5s").value(), 500ms);
  EXPECT_EQ(parse_duration("5m").value(), 5min);
  EXPECT_EQ(parse_duration("1.5h").value(), 90min);
  EXPECT_EQ(parse_duration("90d").value(), 90 * 24h);
}

TEST(ParseTest, RejectsMalformedDuration) {
  for (const char* text : {"", "5", "s", "-1s", "0.5", "1y", "9223372037s"}) {
    EXPECT_EQ(get_error_code(parse_duration(text)), EINVAL) << text;
  }
}

TEST(ParseTest, FormatsSizes) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(1536), "1.5 KiB");
  EXPECT_EQ(format_size(200 * kTiB), "200.0 TiB");
}

}  // namespace
}  // namespace rollfs
