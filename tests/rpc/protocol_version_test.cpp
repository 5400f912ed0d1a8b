#include "rpc/protocol_version.h"

#include "support/result_matchers.h"

namespace rollfs {
namespace {

TEST(ProtocolVersionTest, ParsesAndFormats) {
  EXPECT_EQ(format_version(parse_version("2.65535").value()), "2.65535");
  EXPECT_EQ(format_versions({}), "none");
  for (const char* text : {"", "1", "1.", ".1", "1.2.3", "1.65536", "-1.0", "v1.0"}) {
    EXPECT_EQ(get_error_code(parse_version(text)), EINVAL) << text;
  }
}

TEST(ProtocolVersionTest, AcceptsOnlyListedVersionAndNamesBothSides) {
  const std::vector<ProtocolVersion> supported = {{1, 4}, {2, 0}};
  EXPECT_OK(check_version_support({1, 4}, supported));
  EXPECT_OK(check_version_support({1, 3}, get_supported_versions()));
  const Result<> refusal = check_version_support({1, 3}, supported);
  ASSERT_EQ(get_error_code(refusal), EPROTONOSUPPORT);
  EXPECT_EQ(refusal.error().message,
            "join refused: the cluster uses protocol version 1.3, the joining node supports 1.4, "
            "2.0");
}

}  // namespace
}  // namespace rollfs
