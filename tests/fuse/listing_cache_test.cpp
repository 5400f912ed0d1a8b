// The files that the kernel caches from READDIRPLUS replies, its symbolic links and absent names.
#include <dirent.h>

#include "fuse/mounted_session.h"
#include "fuse/names/entry_cache_policy.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

constexpr size_t kListingSize = 4096;

class ListingCacheTest : public MountedSession {
 protected:
  void SetUp() override {
    if (!EntryCachePolicy::supports_lookup_attributes()) {
      GTEST_SKIP() << "requires Linux 6.13";
    }
    MountedSession::SetUp();
    if (!IsSkipped()) {
      call_on_loop([&] { filesystem_.get_root().stable_since = SystemClock().get_time() - 1h; });
    }
  }

  // Returns the size of the file, or the negated errno.
  off_t get_size(const std::string& name) {
    struct stat status{};
    return ::lstat(get_path(name).c_str(), &status) == 0 ? status.st_size : -errno;
  }

  void list_root() {
    const FileDescriptor root = open_file(".", O_RDONLY);
    std::array<char, kListingSize> buffer{};
    while (::getdents64(root.get(), buffer.data(), buffer.size()) > 0) {
    }
  }

  // The buffer of the call is a page of the mount, so its thread sleeps before the first entry of
  // the reply until unblock_calls().
  std::future<void> start_stalled_listing() {
    create_remotely("~buffer", std::string(kListingSize, 'x'));
    return start_blocked_call("read", [this] {
      const FileDescriptor file = open_file("~buffer", O_RDONLY);
      void* buffer =
          ::mmap(nullptr, kListingSize, PROT_READ | PROT_WRITE, MAP_PRIVATE, file.get(), 0);
      EXPECT_GT(::getdents64(open_file(".", O_RDONLY).get(), buffer, kListingSize), 0);
      ::munmap(buffer, kListingSize);
    });
  }

  // Does what the filesystem does when another node changes the root directory.
  void revoke_entries() {
    call_on_loop([&] { filesystem_.get_root().stable_since.reset(); });
    await_on_loop([&] { return session_->revoke_entries(kRootInode); });
  }

  void cache_absent_name(const std::string& name) {
    ASSERT_TRUE(wait_until([&] {
      const uint64_t count = get_request_count(FUSE_LOOKUP);
      return get_size(name) == -ENOENT && get_request_count(FUSE_LOOKUP) == count;
    }));
  }
};

TEST_F(ListingCacheTest, StatOfListedFilesNeedsNoRequest) {
  constexpr off_t kFileCount = 20;
  for (off_t size = 0; size < kFileCount; ++size) {
    create_remotely(std::to_string(size), std::string(size, 'x'));
  }
  for (int round = 0; round < 2; ++round) {  // The second one renews the timeouts.
    EXPECT_TRUE(wait_until([&] {
      await_on_loop([&] { return session_->revoke_entries(kRootInode); });
      list_root();
      const uint64_t count = get_request_count(FUSE_LOOKUP) + get_request_count(FUSE_GETATTR);
      for (off_t size = 0; size < kFileCount; ++size) {
        EXPECT_EQ(get_size(std::to_string(size)), size);
      }
      return get_request_count(FUSE_LOOKUP) + get_request_count(FUSE_GETATTR) == count;
    }));
  }
}

TEST_F(ListingCacheTest, ShowsRemoteChangesOfListedFiles) {
  const InodeId written = create_remotely("written", "old");
  const InodeId removed = create_remotely("removed");
  list_root();
  await_on_loop([&] { return session_->revoke_attributes(written); });
  call_on_loop([&] { filesystem_.get_file("written").data = "longer"; });
  EXPECT_EQ(get_size("written"), 6);

  revoke_entries();
  call_on_loop([&] {
    filesystem_.remove_file(kRootInode, "removed");
    session_->drop_idle_references(removed);
  });
  EXPECT_EQ(get_size("removed"), -ENOENT);
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_file_count() == 2; }));
}

TEST_F(ListingCacheTest, CachesNoFileOfADirectoryThatCanChangeWithoutARevocation) {
  create_remotely("file");
  call_on_loop([&] { filesystem_.get_root().stable_since.reset(); });
  list_root();
  call_on_loop([&] { filesystem_.remove_file(kRootInode, "file"); });
  EXPECT_EQ(get_size("file"), -ENOENT);
}

TEST_F(ListingCacheTest, RevokesTheNamesOfAThreadThatSleepsAfterItsListing) {
  create_remotely("file");
  const FileDescriptor root = open_file(".", O_RDONLY);
  std::array<char, kListingSize> buffer{};
  ASSERT_GT(::getdents64(root.get(), buffer.data(), buffer.size()), 0);
  revoke_entries();
  call_on_loop([&] { filesystem_.remove_file(kRootInode, "file"); });
  EXPECT_EQ(std::async(std::launch::async, [&] { return get_size("file"); }).get(), -ENOENT);
  EXPECT_EQ(get_probe_count("fuse.directory_lock_passed"), 1);
}

TEST_F(ListingCacheTest, RevokesTheNamesOfAThreadThatSleepsWithinItsListing) {
  create_remotely("file");
  std::future<void> listing = start_stalled_listing();
  revoke_entries();
  call_on_loop([&] { filesystem_.remove_file(kRootInode, "file"); });
  std::this_thread::sleep_for(100ms);  // The inspection of the thread takes less.
  unblock_calls();
  listing.get();
  EXPECT_EQ(get_size("file"), -ENOENT);
}

TEST_F(ListingCacheTest, RevokesAttributesWithoutWaitingForAThreadThatSleepsWithinItsListing) {
  const InodeId id = create_remotely("file", "old");
  std::future<void> listing = start_stalled_listing();
  await_on_loop([&] { return session_->revoke_attributes(id); });
  call_on_loop([&] { filesystem_.get_file("file").data = "longer"; });
  unblock_calls();
  listing.get();
  EXPECT_EQ(get_size("file"), 6);
  EXPECT_EQ(get_probe_count("fuse.listing_overtaken"), 1);
}

TEST_F(ListingCacheTest, ReadsASymbolicLinkOnceAndShowsItsReplacement) {
  create_remotely("link", "first", S_IFLNK | 0777);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(std::filesystem::read_symlink(get_path("link")), "first");
  }
  EXPECT_EQ(get_request_count(FUSE_READLINK), 1);
  revoke_entries();
  call_on_loop([&] { filesystem_.remove_file(kRootInode, "link"); });
  create_remotely("link", "second", S_IFLNK | 0777);
  EXPECT_EQ(std::filesystem::read_symlink(get_path("link")), "second");
}

TEST_F(ListingCacheTest, AbsentNameOutlastsTheAttributeTimeoutUntilARemoteChange) {
  cache_absent_name("file");
  const uint64_t count = get_request_count(FUSE_LOOKUP);
  std::this_thread::sleep_for(2 * kMaxCacheTimeout);
  EXPECT_EQ(get_size("file"), -ENOENT);
  EXPECT_EQ(get_request_count(FUSE_LOOKUP), count);
  revoke_entries();
  create_remotely("file");
  EXPECT_EQ(get_size("file"), 0);
}

TEST_F(ListingCacheTest, AbsentNameExpiresBeforeAHandover) {
  cache_absent_name("file");
  await_on_loop([&] { return session_->restrict_caching(); });
  create_remotely("file");
  EXPECT_EQ(get_size("file"), 0);
}

TEST_F(ListingCacheTest, ListedAndAbsentNamesExpireAtAnEviction) {
  create_remotely("listed");
  cache_absent_name("absent");
  list_root();
  call_on_loop([&] {
    session_->detach_filesystem({});
    filesystem_.reset_references();
    filesystem_.remove_file(kRootInode, "listed");
  });
  create_remotely("absent");
  await_on_loop([&] { return session_->attach_filesystem(filesystem_); });
  EXPECT_EQ(get_size("absent"), 0);
  EXPECT_EQ(get_size("listed"), -ENOENT);
}

}  // namespace
}  // namespace rollfs
