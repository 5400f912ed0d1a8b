#include "node/mount_options.h"

#include <sys/mount.h>

#include "base/discardable_memory.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

TEST(MountOptionsTest, HasSafeDefaults) {
  const Result<MountOptions> options = parse_mount_options("");
  ASSERT_OK(options);
  EXPECT_FALSE(options->listen_address);
  EXPECT_EQ(options->filesystem.durability, DurabilityMode::kWrite);
  EXPECT_FALSE(options->allows_other_users);
  EXPECT_EQ(options->mount_flags, 0);
}

TEST(MountOptionsTest, ParsesEveryOption) {
  const Result<MountOptions> options = parse_mount_options(
      "listen=127.0.0.1:7000,cache_size=64M,writeback,hard,max_protocol=1.2,master=never,"
      "name=render-7,failure_domain=rack-2,network_delay=100us,allow_other,ro,noexec,durability="
      "close");
  ASSERT_OK(options);
  EXPECT_EQ(options->listen_address, (Address{"127.0.0.1", 7000}));
  EXPECT_EQ(options->filesystem.cache_size, 64 * kMiB);
  EXPECT_TRUE(options->is_writeback);
  EXPECT_EQ(options->filesystem.durability, DurabilityMode::kClose);
  EXPECT_TRUE(options->is_hard);
  EXPECT_EQ(options->max_protocol, (ProtocolVersion{1, 2}));
  EXPECT_EQ(options->master, MasterPreference::kNever);
  EXPECT_EQ(options->name, "render-7");
  EXPECT_EQ(options->failure_domain, "rack-2");
  EXPECT_EQ(options->network_delay, 100us);
  EXPECT_TRUE(options->allows_other_users);
  EXPECT_EQ(options->mount_flags, MS_RDONLY | MS_NOEXEC);
}

TEST(MountOptionsTest, LetsLaterOptionOverrideEarlierOne) {
  const Result<MountOptions> options =
      parse_mount_options("ro,relatime,master=never,rw,noatime,master=prefer,mirror=all");
  ASSERT_OK(options);
  EXPECT_EQ(options->mount_flags, MS_NOATIME);
  EXPECT_EQ(options->master, MasterPreference::kPrefer);
  EXPECT_EQ(options->mirror, MirrorScope::kAllShards);
}

TEST(MountOptionsTest, NamesInvalidOption) {
  for (const std::string option :
       {"fast", "speed=1", "cache_size", "cache_size=", "cache_size=1X", "cache_size=4K", "hard=1",
        "listen=localhost", "listen=0.0.0.0:1", "max_protocol=1", "master=always", "mirror=none",
        "name=", "failure_domain=", "network_delay=5", "network_delay=2s", "durability",
        "durability=never"}) {
    const Result<MountOptions> options = parse_mount_options("rw," + option);
    ASSERT_EQ(get_error_code(options), EINVAL) << option;
    EXPECT_THAT(options.error().message, testing::HasSubstr("'" + option + "'"));
  }
}

TEST(MountOptionsTest, OnlyAnExplicitCacheSizeDisablesTheSpareCache) {
  const uint64_t capacity = DiscardableMemory::choose_capacity();
  EXPECT_EQ(parse_mount_options("")->filesystem.spare_cache_size, capacity);
  EXPECT_EQ(parse_mount_options("cache_size=256M")->filesystem.spare_cache_size, 0);
  EXPECT_EQ(parse_mount_options("cache_size=1G,cache_size=auto")->filesystem.spare_cache_size,
            capacity);
  if (capacity > 0) {
    // Release 1.3.1 must be able to parse these after a downgrade.
    EXPECT_EQ(change_mount_options("", "hard"), "hard");
    EXPECT_EQ(change_mount_options("cache_size=1G,hard", "cache_size=auto"), "hard");
    EXPECT_EQ(find_option_changes("", "hard"), "hard,durability=write");
    EXPECT_EQ(find_option_changes("cache_size=1G", ""), "cache_size=auto,soft,durability=write");
  }
}

}  // namespace
}  // namespace rollfs
