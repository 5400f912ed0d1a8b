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
}

TEST(ParseTest, RejectsMalformedSize) {
  for (const char* text :
       {"", "K", "-1", "1.5G", "1 K", "1KB", "1P", "8388608T", "99999999999999999999"}) {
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
}

TEST(ParseTest, RejectsMalformedDuration) {
  for (const char* text : {"", "5", "s", "-1s", "0.5s", "1m", "9223372037s"}) {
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
