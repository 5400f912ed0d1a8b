// The names and attributes that the kernel caches from LOOKUP and CREATE replies.
#include <sys/utsname.h>

#include <cstring>
#include <mutex>

#include "fuse/mounted_session.h"
#include "fuse/names/entry_cache_policy.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

constexpr TimePoint kStart(1h);

TEST(EntryCachePolicyTest, CachesNewFilesOnlyAfterAScratchFileAndNotAfterARevocation) {
  EntryCachePolicy policy;
  DirectoryUsage parent;
  EXPECT_EQ(policy.choose_new_file_duration(parent, kStart), 0s);
  EntryCachePolicy::record_scratch_file(parent, /*was_looked_up=*/true);
  EXPECT_GT(policy.choose_new_file_duration(parent, kStart), 0s);
  policy.record_new_file_revocation(kStart);
  EXPECT_EQ(policy.choose_new_file_duration(parent, kStart + 59s), 0s);
  EXPECT_GT(policy.choose_new_file_duration(parent, kStart + 60s), 0s);
  for (size_t index = 0; index < 128; ++index) {
    policy.choose_new_file_duration(parent, kStart + 60s);
  }
  EXPECT_EQ(policy.choose_new_file_duration(parent, kStart + 60s), 0s);
}

TEST(EntryCachePolicyTest, CachesNewFilesLongerWhileTheirNamesExpireBeforeTheUnlink) {
  const EntryCachePolicy policy;
  DirectoryUsage parent;
  const auto record_files = [&](size_t count, bool was_looked_up) {
    for (size_t index = 0; index < count; ++index) {
      EntryCachePolicy::record_scratch_file(parent, was_looked_up);
    }
    return policy.choose_new_file_duration(parent, kStart);
  };
  const Duration initial_duration = record_files(1, /*was_looked_up=*/true);
  EXPECT_THAT(record_files(100, /*was_looked_up=*/true),
              testing::AllOf(testing::Gt(10 * initial_duration), testing::Lt(1s)));
  EXPECT_LT(record_files(1000, /*was_looked_up=*/false), initial_duration + 1ms);
}

TEST(EntryCachePolicyTest, CachesNoSubdirectoryWhileAnotherNodeChangesItsParent) {
  DirectoryUsage parent;
  EXPECT_TRUE(EntryCachePolicy::may_cache_subdirectory(parent, /*is_traversed=*/true, kStart));
  EntryCachePolicy::record_remote_change(parent, kStart);
  EXPECT_FALSE(
      EntryCachePolicy::may_cache_subdirectory(parent, /*is_traversed=*/true, kStart + 100ms));
  EXPECT_TRUE(EntryCachePolicy::may_cache_subdirectory(parent, /*is_traversed=*/true, kStart + 2s));
}

TEST(EntryCachePolicyTest, CachesAListedSubdirectoryOnlyIfItIsTraversed) {
  DirectoryUsage parent;
  EntryCachePolicy::record_listing(parent, kStart);
  EXPECT_TRUE(EntryCachePolicy::may_cache_subdirectory(parent, /*is_traversed=*/true, kStart));
  EXPECT_FALSE(EntryCachePolicy::may_cache_subdirectory(parent, /*is_traversed=*/false, kStart));
  EXPECT_TRUE(
      EntryCachePolicy::may_cache_subdirectory(parent, /*is_traversed=*/false, kStart + 1s));
}

TEST(EntryCachePolicyTest, EachRevocationDoublesTheMinimumAgeOfTheEntries) {
  DirectoryUsage parent;
  EXPECT_TRUE(EntryCachePolicy::may_cache_lookups(parent, 10s));
  EXPECT_FALSE(EntryCachePolicy::may_cache_lookups(parent, 9s));
  EXPECT_TRUE(EntryCachePolicy::may_cache_listing(parent, 100ms));
  EXPECT_FALSE(EntryCachePolicy::may_cache_listing(parent, 0s));
  EntryCachePolicy::record_lookup_revocation(parent);
  EXPECT_FALSE(EntryCachePolicy::may_cache_lookups(parent, 19s));
  EXPECT_FALSE(EntryCachePolicy::may_cache_listing(parent, 100ms));
}

class EntryCacheTest : public MountedSession {
 protected:
  // Returns the size of the file, or the negated errno.
  off_t get_size(const std::string& name) {
    struct stat status{};
    return ::stat(get_path(name).c_str(), &status) == 0 ? status.st_size : -errno;
  }

  // Repeats `operation` until it needs no request with `opcode`.
  bool wait_until_cached(fuse_opcode opcode, const std::function<void()>& operation) {
    return wait_until([&] {
      const uint64_t count = get_request_count(opcode);
      operation();
      return get_request_count(opcode) == count;
    });
  }

  bool wait_until_lookup_is_cached(const std::string& name) {
    return wait_until([&] {
      for (size_t index = 0; index < 200; ++index) {
        get_size(name);
      }
      const uint64_t count = get_request_count(FUSE_LOOKUP);
      get_size(name);
      return get_request_count(FUSE_LOOKUP) == count;
    });
  }

  void use_scratch_file() {
    const FileDescriptor file = open_file("scratch", O_RDWR | O_CREAT | O_EXCL);
    ASSERT_EQ(::unlink(get_path("scratch").c_str()), 0);
  }

  // Does what the filesystem does when another node requests the lock of the file in EX.
  Task<> revoke_and_change(InodeId id, std::function<void()> change) {
    co_await session_->revoke_name(id);
    co_await session_->revoke_attributes(id);
    change();
  }

  Task<> unblock_and_run(Task<> task) {
    filesystem_.unblock_calls();
    co_await yield_to_loop();
    co_await task;
  }

  Task<> revoke_entries_and_change(std::function<void()> change) {
    filesystem_.get_root().stable_since.reset();
    co_await session_->revoke_entries(kRootInode);
    change();
  }

  void mark_root_stable() {
    call_on_loop([&] { filesystem_.get_root().stable_since = SystemClock().get_time() - 1h; });
  }
};

TEST_F(EntryCacheTest, StatNeedsNoRequestBesidesItsLookup) {
  if (!EntryCachePolicy::supports_lookup_attributes()) {
    GTEST_SKIP() << "requires Linux 6.13";
  }
  create_remotely("file", "data");
  EXPECT_TRUE(wait_until_cached(FUSE_GETATTR, [&] { EXPECT_EQ(get_size("file"), 4); }));
}

// The revocation follows the LOOKUP reply in the same step of the event loop, so it usually
// arrives before the kernel has created the inode.
TEST_F(EntryCacheTest, RevokesAttributesWhoseLookupReplyIsOnItsWay) {
  for (size_t index = 0; index < 100; ++index) {
    const std::string name = std::to_string(index);
    const InodeId id = create_remotely(name, "old");
    auto file = start_blocked_call("lookup", [&] { return open_file(name, O_PATH); });
    await_on_loop([&] {
      return unblock_and_run(
          revoke_and_change(id, [&] { filesystem_.get_file(name).data = "longer"; }));
    });
    ASSERT_EQ(get_status(file.get()).st_size, 6);
  }
}

TEST_F(EntryCacheTest, ScratchFileNeedsOneLookup) {
  EXPECT_TRUE(wait_until([&] {
    const uint64_t count = get_request_count(FUSE_LOOKUP);
    use_scratch_file();
    return get_request_count(FUSE_LOOKUP) == count + 1;
  }));
}

TEST_F(EntryCacheTest, ScratchFileNeedsNoGetattr) {
  utsname system{};
  ASSERT_EQ(::uname(&system), 0);
  if (::strverscmp(&system.release[0], "7.3") < 0) {
    GTEST_SKIP() << "kernels before 7.3 may invalidate all attributes of a changed directory";
  }
  EXPECT_TRUE(wait_until_cached(FUSE_GETATTR, [&] { use_scratch_file(); }));
}

TEST_F(EntryCacheTest, LocalCreateShowsInTheTimesOfTheDirectoryWhileOtherThreadsReadThem) {
  const FileDescriptor root = open_file(".", O_PATH);
  // The kernel marks attributes as valid before it has stored them, so one stat() must not overlap
  // another. The reader still overlaps the creates, and its stale reply would be stored by then.
  std::mutex status_mutex;
  const auto get_modification_time = [&] {
    const std::scoped_lock lock(status_mutex);
    return get_status(root).st_mtim.tv_sec;
  };
  const std::jthread reader([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      get_modification_time();
      std::this_thread::sleep_for(10us);
    }
  });
  // Longer than the time for which a new session invalidates after every change.
  const TimePoint end_time = SystemClock().get_time() + 700ms;
  for (int64_t count = 1; SystemClock().get_time() < end_time; ++count) {
    ASSERT_TRUE(open_file(std::to_string(count), O_RDWR | O_CREAT).is_valid());
    // The reader sends GETATTR after the odd creates, so that the even ones can overtake it.
    if (count % 2 == 0) {
      ASSERT_EQ(get_modification_time(), count);
    }
  }
}

TEST_F(EntryCacheTest, RevokesTheNameOfANewFile) {
  use_scratch_file();
  const FileDescriptor file = open_file("file", O_RDWR | O_CREAT);
  await_on_loop([&] {
    return revoke_and_change(filesystem_.get_file("file").attributes.id,
                             [&] { filesystem_.remove_file(kRootInode, "file"); });
  });
  EXPECT_EQ(get_size("file"), -ENOENT);
  EXPECT_EQ(get_status(file).st_nlink, 0);
}

TEST_F(EntryCacheTest, CachesPresentAndAbsentNamesUntilTheEntriesAreRevoked) {
  create_remotely("present", "data");
  mark_root_stable();
  ASSERT_TRUE(wait_until_lookup_is_cached("present"));
  ASSERT_TRUE(wait_until_lookup_is_cached("absent"));
  EXPECT_EQ(get_size("absent"), -ENOENT);
  await_on_loop([&] {
    return revoke_entries_and_change([&] {
      filesystem_.remove_file(kRootInode, "present");
      filesystem_.add_file(kRootInode, "absent", {.mode = S_IFREG});
    });
  });
  EXPECT_EQ(get_size("present"), -ENOENT);
  EXPECT_EQ(get_size("absent"), 0);
}

TEST_F(EntryCacheTest, NoEntryNeedsARevocationWhileCachingIsRestricted) {
  create_remotely("present");
  mark_root_stable();
  ASSERT_TRUE(wait_until_lookup_is_cached("present"));
  await_on_loop([&] { return session_->restrict_caching(); });
  use_scratch_file();
  const FileDescriptor file = open_file("new", O_RDWR | O_CREAT);
  call_on_loop([&] {
    filesystem_.remove_file(kRootInode, "present");
    filesystem_.remove_file(kRootInode, "new");
  });
  EXPECT_EQ(get_size("present"), -ENOENT);
  EXPECT_EQ(get_size("new"), -ENOENT);
  call_on_loop([&] { session_->lift_caching_restriction(); });
  EXPECT_TRUE(wait_until_lookup_is_cached("present"));
}

TEST_F(EntryCacheTest, CachedNameLosesItsTimeoutWhenItMovesToAnotherDirectory) {
  const InodeId directory = create_remotely("directory", "", S_IFDIR | 0777);
  create_remotely("file");
  mark_root_stable();
  ASSERT_TRUE(wait_until_lookup_is_cached("file"));
  ASSERT_EQ(::rename(get_path("file").c_str(), get_path("directory/file").c_str()), 0);
  call_on_loop([&] { filesystem_.remove_file(directory, "file"); });
  EXPECT_EQ(get_size("directory/file"), -ENOENT);
}

}  // namespace
}  // namespace rollfs
