#include "fuse/protocol/handshake.h"

#include "support/result_matchers.h"

namespace rollfs {
namespace {

// Linux 6.1 speaks 7.37 and offers at least the flags below FUSE_INIT_EXT that rollfs uses.
constexpr fuse_init_in kOffer{.major = 7, .minor = 37, .flags = FUSE_INIT_EXT - 1};

TEST(HandshakeTest, EnablesNoKernelCacheThatBreaksCoherence) {
  const Result<fuse_init_out> reply = negotiate_protocol(kOffer, /*has_acls=*/true);
  ASSERT_OK(reply);
  EXPECT_EQ(reply->minor, 37);
  EXPECT_EQ(reply->flags & (FUSE_WRITEBACK_CACHE | FUSE_CACHE_SYMLINKS | FUSE_DO_READDIRPLUS), 0);
  EXPECT_EQ(reply->flags2, 0);
}

TEST(HandshakeTest, ChoosesCachesByTheKernelAndTheMountAndAcceptsThemInAHandover) {
  constexpr fuse_init_in kNewOffer{
      .major = 7, .minor = 39, .flags = UINT32_MAX, .flags2 = UINT32_MAX};
  EXPECT_EQ(choose_cache_flags(kOffer, /*updates_access_times=*/false), FUSE_CACHE_SYMLINKS);
  EXPECT_EQ(choose_cache_flags(kNewOffer, /*updates_access_times=*/true) & ~FUSE_READDIRPLUS_AUTO,
            FUSE_DO_READDIRPLUS);
  const uint32_t flags = negotiate_protocol(kNewOffer, /*has_acls=*/false).value().flags |
                         choose_cache_flags(kNewOffer, /*updates_access_times=*/false);
  EXPECT_OK(check_inherited_protocol({.flags = flags}));
}

TEST(HandshakeTest, AllowsSharedMappingsOnlyIfTheKernelOffersThem) {
  EXPECT_FALSE(supports_shared_mappings(kOffer));
  const Result<fuse_init_out> reply = negotiate_protocol(
      {.major = 7, .minor = 39, .flags = UINT32_MAX, .flags2 = UINT32_MAX}, /*has_acls=*/false);
  ASSERT_OK(reply);
  EXPECT_NE(reply->flags & FUSE_INIT_EXT, 0);
  EXPECT_EQ(reply->flags2, 0x10);
}

TEST(HandshakeTest, RefusesAKernelWithoutARequiredFeature) {
  const Result<fuse_init_out> reply = negotiate_protocol(
      {.major = 7, .minor = 32, .flags = FUSE_HANDLE_KILLPRIV_V2 - 1}, /*has_acls=*/false);
  ASSERT_EQ(get_error_code(reply), EPROTO);
  EXPECT_THAT(reply.error().message, testing::HasSubstr("7.32"));
}

}  // namespace
}  // namespace rollfs
