// The shared mappings that also work before Linux 6.6.
#include "fuse/mounted_session.h"

namespace rollfs {
namespace {

using ReadOnlyMappingTest = MountedSession;

TEST_F(ReadOnlyMappingTest, SnapshotNeedsNoLibrary) {
  create_remotely("file", "x");
  call_on_loop([&] { session_->set_change_policy(ChangePolicy::kFail); });
  // librollfs-mmap.so ignores this type.
  void* const mapping =
      ::mmap(nullptr, 1, PROT_READ, MAP_SHARED_VALIDATE, open_file("file", O_RDONLY).get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  EXPECT_EQ(*static_cast<const char*>(mapping), 'x');
  ::munmap(mapping, 1);
}

// Before Linux 6.6, this needs LD_PRELOAD=librollfs-mmap.so, which san-test.sh sets.
TEST_F(ReadOnlyMappingTest, ShowsLocalAndRemoteWrites) {
  constexpr size_t kSize = 3;
  const InodeId id = create_remotely("file", "old");
  void* const mapping =
      ::mmap(nullptr, kSize, PROT_READ, MAP_SHARED, open_file("file", O_RDONLY).get(), 0);
  if (mapping == MAP_FAILED && errno == ENODEV) {
    GTEST_SKIP() << "the kernel refuses MAP_SHARED";
  }
  ASSERT_NE(mapping, MAP_FAILED);
  const std::string_view data(static_cast<const char*>(mapping), kSize);
  EXPECT_EQ(data, "old");
  ASSERT_EQ(write_text(open_file("file", O_WRONLY), "own"), 0);
  EXPECT_EQ(data, "own");
  await_on_loop([&] { return session_->invalidate_pages(id); });
  call_on_loop([&] { filesystem_.get_file("file").data = "new"; });
  EXPECT_EQ(data, "new");
  ::munmap(mapping, kSize);
}

}  // namespace
}  // namespace rollfs
