#include "daemon/supervisor/cache_invalidator.h"

#include "fuse/mounted_session.h"

namespace rollfs {
namespace {

using CacheInvalidatorTest = MountedSession;

TEST_F(CacheInvalidatorTest, DropsThePagesBehindAnUnansweredRead) {
  create_remotely("file", std::string(4 * kMiB, 'x'));
  const FileDescriptor file = open_file("file", O_RDONLY);
  const PrivateMapping mapping(file, 4 * kMiB);
  ASSERT_EQ(mapping.read_byte(3 * kMiB), 'x');
  ASSERT_TRUE(mapping.is_page_cached(3 * kMiB));
  auto load = start_blocked_call("read", [&] { return mapping.read_byte_in_child(0); });
  CacheInvalidator caches(get_channel(), get_shared_state().inodes_with_pages);
  caches.invalidate_pages();
  EXPECT_TRUE(wait_until([&] { return !mapping.is_page_cached(3 * kMiB); }));
  EXPECT_FALSE(caches.wait_until_idle(0s));
  unblock_calls();
  EXPECT_EQ(load.get(), 'x');
  EXPECT_TRUE(caches.wait_until_idle(kTestTimeout));
}

TEST_F(CacheInvalidatorTest, DropsAttributesBeforeTheirTimeout) {
  create_remotely("file", "old");
  const FileDescriptor file = open_file("file", O_PATH);
  ASSERT_EQ(get_status(file).st_size, 3);
  call_on_loop([&] { filesystem_.get_file("file").data = "longer"; });
  CacheInvalidator caches(get_channel(), get_shared_state().inodes_with_pages);
  caches.invalidate_attributes();
  EXPECT_TRUE(caches.wait_until_idle(kTestTimeout));
  EXPECT_EQ(get_status(file).st_size, 6);
}

}  // namespace
}  // namespace rollfs
