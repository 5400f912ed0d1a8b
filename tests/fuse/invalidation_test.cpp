#include <spawn.h>
#include <sys/inotify.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <sys/wait.h>

#include <fstream>

#include "fuse/host/process_files.h"
#include "fuse/mounted_session.h"
#include "fuse/names/inode_pruning.h"

namespace rollfs {
namespace {

class InvalidationTest : public MountedSession {
 protected:
  // Overwrites `name` as another node does: reads wait while the lock is revoked.
  void overwrite_remotely(const std::string& name, char value) {
    await_on_loop([&] { return revoke_and_overwrite(name, value); });
  }

  bool exists(const std::string& name) { return open_file(name, O_PATH).is_valid(); }

  void remove_directory_remotely(const std::string& name, InodeId id) {
    await_on_loop([&] { return session_->revoke_name(id); });
    call_on_loop([&] { filesystem_.remove_file(kRootInode, name); });
  }

 private:
  Task<> revoke_and_overwrite(std::string name, char value) {
    MemoryFilesystem::File& file = filesystem_.get_file(name);
    filesystem_.block_calls("read");
    co_await session_->invalidate_pages(file.attributes.id);
    std::ranges::fill(file.data, value);
    filesystem_.unblock_calls();
  }
};

TEST_F(InvalidationTest, CachesAttributesUntilTheyAreInvalidated) {
  const InodeId id = create_remotely("file");
  const FileDescriptor file = open_file("file");
  EXPECT_TRUE(wait_until([&] {
    const uint64_t count = get_request_count(FUSE_GETATTR);
    return get_status(file).st_nlink == 1 && get_request_count(FUSE_GETATTR) == count;
  }));
  for (off_t size = 1; size < 200; ++size) {
    call_on_loop([&] {
      session_->invalidate_attributes(id);
      filesystem_.get_file("file").data.resize(size);
    });
    ASSERT_EQ(get_status(file).st_size, size);
  }
}

TEST_F(InvalidationTest, HonorsTheCacheDurationOfTheFilesystem) {
  create_remotely("file");
  call_on_loop([&] { filesystem_.get_file("file").attributes.max_cache_duration = 0s; });
  const FileDescriptor file = open_file("file");
  EXPECT_EQ(get_status(file).st_size, 0);
  call_on_loop([&] { filesystem_.get_file("file").data = "data"; });
  EXPECT_EQ(get_status(file).st_size, 4);
}

TEST_F(InvalidationTest, NamesOfFilesNeedNoInvalidation) {
  EXPECT_FALSE(exists("file"));
  create_remotely("file", "old");
  const FileDescriptor old_file = open_file("file");
  call_on_loop([&] { filesystem_.remove_file(kRootInode, "file"); });
  create_remotely("file", "new");
  EXPECT_EQ(read_text(open_file("file")), "new");
  EXPECT_EQ(read_text(old_file), "old");
  call_on_loop([&] { filesystem_.remove_file(kRootInode, "file"); });
  EXPECT_FALSE(exists("file"));
}

TEST_F(InvalidationTest, CachesTheNameOfADirectoryUntilItIsRevoked) {
  const InodeId id = create_remotely("directory", "", S_IFDIR | 0777);
  EXPECT_TRUE(wait_until([&] {
    const uint64_t count = get_request_count(FUSE_LOOKUP);
    return exists("directory") && get_request_count(FUSE_LOOKUP) == count;
  }));
  remove_directory_remotely("directory", id);
  EXPECT_FALSE(exists("directory"));
}

TEST_F(InvalidationTest, RevokesANameThatWasRenamedLocally) {
  const InodeId id = create_remotely("old", "", S_IFDIR | 0777);
  ASSERT_EQ(::rename(get_path("old").c_str(), get_path("new").c_str()), 0);
  remove_directory_remotely("new", id);
  EXPECT_FALSE(exists("new"));
}

TEST_F(InvalidationTest, RevokesANameByExpiryWhileTheParentIsLocked) {
  const InodeId id = create_remotely("directory", "", S_IFDIR | 0777);
  ASSERT_TRUE(exists("directory"));
  auto creation = start_blocked_call("create", [&] { return open_file("file", O_RDWR | O_CREAT); });
  remove_directory_remotely("directory", id);
  unblock_calls();
  EXPECT_TRUE(creation.get().is_valid());
  EXPECT_FALSE(exists("directory"));
}

// A blocked directory would stall the permission check of the unlink until the name expires.
TEST_F(InvalidationTest, RevocationOfANameWaitsForAnUnlinkBeforeItBlocksTheParent) {
  const InodeId id = create_remotely("directory", "", S_IFDIR | 0777);
  create_remotely("file");
  ASSERT_TRUE(exists("directory"));
  auto removal = start_blocked_call("unlink", [&] { return ::unlink(get_path("file").c_str()); });
  const auto start_time = std::chrono::steady_clock::now();
  remove_directory_remotely("directory", id);
  const Duration duration = std::chrono::steady_clock::now() - start_time;
  EXPECT_TRUE(duration >= 100ms || get_probe_count("fuse.directory_blocked") == 0);
  unblock_calls();
  EXPECT_EQ(removal.get(), 0);
  EXPECT_FALSE(exists("directory"));
}

TEST_F(InvalidationTest, DropsIdleReferencesButNotOpenOnes) {
  const InodeId idle_id = create_remotely("idle");
  const InodeId open_id = create_remotely("open", "data");
  ASSERT_EQ(::link(get_path("idle").c_str(), get_path("link").c_str()), 0);
  ASSERT_EQ(::rename(get_path("link").c_str(), get_path("renamed").c_str()), 0);
  FileDescriptor file = open_file("open");
  call_on_loop([&] {
    for (const char* name : {"idle", "renamed", "open"}) {
      filesystem_.remove_file(kRootInode, name);
    }
    session_->drop_idle_references(open_id);
    session_->drop_idle_references(idle_id);
  });
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_file_count() == 2; }));
  EXPECT_EQ(read_text(file), "data");
  file = {};
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_file_count() == 1; }));
}

TEST_F(InvalidationTest, FreesOrphansThatNoInvalidationOfANameReleases) {
  const std::array ids = {create_remotely("untracked"), create_remotely("watched"),
                          create_remotely("overcounted")};
  const FileDescriptor watches(::inotify_init1(IN_CLOEXEC));
  ASSERT_GE(::inotify_add_watch(watches.get(), get_path("watched").c_str(), IN_MODIFY), 0);
  for (const char* name : {"untracked", "watched", "overcounted"}) {
    ASSERT_TRUE(open_file(name, O_PATH).is_valid());
    call_on_loop([&] { filesystem_.remove_file(kRootInode, name); });
  }
  if (::geteuid() == 0) {  // Only a file handle reaches an inode without a dentry.
    ASSERT_FALSE(open_file("watched", O_PATH).is_valid());
  }
  call_on_loop([&] {
    InodeTable& table = session_->get_inode_table();
    table.remove_names(table.find_inode(ids.front()));
    ++table.get_inode(table.find_inode(ids.back())).lookup_count;
    for (const InodeId id : ids) {
      session_->drop_idle_references(id);
    }
  });
  for (size_t count = ids.size(); count > 0; --count) {
    EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_file_count() <= count; }));
  }
}

TEST_F(InvalidationTest, FreesARemovedDirectoryWithAnInotifyWatch) {
  const InodeId id = create_remotely("directory", "", S_IFDIR | 0777);
  const FileDescriptor watches(::inotify_init1(IN_CLOEXEC));
  ASSERT_GE(::inotify_add_watch(watches.get(), get_path("directory").c_str(), IN_CREATE), 0);
  call_on_loop([&] {
    filesystem_.remove_file(kRootInode, "directory");
    session_->drop_idle_references(id);
  });
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_file_count() == 1; }));
}

TEST_F(InvalidationTest, MappingSeesRemoteAndLocalWrites) {
  create_remotely("file", "aaaa");
  const FileDescriptor file = open_file("file");
  const PrivateMapping mapping(file, 4);
  EXPECT_EQ(mapping.read_byte(0), 'a');
  overwrite_remotely("file", 'b');
  EXPECT_EQ(mapping.read_byte(0), 'b');
  ASSERT_EQ(write_text(file, "c"), 0);
  EXPECT_EQ(mapping.read_byte(0), 'c');
}

TEST_F(InvalidationTest, SendfileSeesRemoteWrites) {
  create_remotely("file", "aaaa");
  const FileDescriptor file = open_file("file");
  const auto send_file = [&] {
    const FileDescriptor copy(::memfd_create("copy", MFD_CLOEXEC));
    off_t offset = 0;
    EXPECT_EQ(::sendfile(copy.get(), file.get(), &offset, 4), 4);
    return read_text(copy);
  };
  EXPECT_EQ(send_file(), "aaaa");
  overwrite_remotely("file", 'b');
  EXPECT_EQ(send_file(), "bbbb");
}

TEST_F(InvalidationTest, ExecutesAProgram) {
  std::ostringstream program;
  program << std::ifstream("/bin/false").rdbuf();
  create_remotely("false", program.str(), S_IFREG | 0755);
  std::string path = get_path("false");
  const std::array<char*, 2> arguments = {path.data(), nullptr};
  pid_t child = 0;
  ASSERT_EQ(::posix_spawn(&child, path.c_str(), nullptr, nullptr, arguments.data(), nullptr), 0);
  int status = 0;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  EXPECT_EQ(status, W_EXITCODE(1, 0));
}

TEST_F(InvalidationTest, InvalidatesAroundAReadThatWaitsForTheLock) {
  constexpr size_t kSize = 16 * kMiB;
  create_remotely("file", std::string(kSize, 'a'));
  const PrivateMapping mapping(open_file("file"), kSize);
  EXPECT_EQ(mapping.read_byte(0), 'a');
  EXPECT_EQ(mapping.read_byte(kSize - 1), 'a');
  auto fault = start_blocked_call("read", [&] { return mapping.read_byte(kSize / 2); });
  overwrite_remotely("file", 'b');
  EXPECT_EQ(fault.get(), 'b');
  EXPECT_EQ(mapping.read_byte(0), 'b');
  EXPECT_EQ(mapping.read_byte(kSize - 1), 'b');
}

// Shared between processes.
struct ReaderState {
  std::atomic<uint8_t> completed_version;
  std::atomic<size_t> read_count;
  std::atomic<size_t> stale_read_count;
};

[[noreturn]] void read_until_killed(const PrivateMapping& mapping, size_t size, size_t offset,
                                    ReaderState& state) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (true) {
    const uint8_t minimum_version = state.completed_version;
    offset = (offset + 77777) % size;
    state.stale_read_count += mapping.read_byte(offset) < minimum_version ? 1 : 0;
    ++state.read_count;
  }
}

// The readers are processes, because a repeated fault holds the lock on its address space while it
// waits for the READ, which would block the session in mmap().
TEST_F(InvalidationTest, ConcurrentMappedReadersNeverSeeOldData) {
  constexpr size_t kSize = 2 * kMiB;
  create_remotely("file", std::string(kSize, '\0'));
  const PrivateMapping mapping(open_file("file"), kSize);
  void* memory = ::mmap(nullptr, sizeof(ReaderState), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(memory, MAP_FAILED);
  ReaderState& state = *new (memory) ReaderState;
  std::array<pid_t, 4> readers{};
  for (size_t index = 0; index < readers.size(); ++index) {
    readers[index] = ::fork();
    ASSERT_GE(readers[index], 0);
    if (readers[index] == 0) {
      read_until_killed(mapping, kSize, index * kSize / readers.size(), state);
    }
  }
  for (uint8_t version = 1; version <= 100 && !HasFailure(); ++version) {
    overwrite_remotely("file", static_cast<char>(version));
    state.completed_version = version;
    const size_t previous_count = state.read_count;
    EXPECT_TRUE(wait_until([&] { return state.read_count > previous_count + 8; }));
  }
  for (const pid_t reader : readers) {
    ::kill(reader, SIGKILL);
    int status = 0;
    ::waitpid(reader, &status, 0);
    EXPECT_EQ(status, W_EXITCODE(0, SIGKILL));
  }
  EXPECT_EQ(state.stale_read_count, 0);
  ::munmap(memory, sizeof(ReaderState));
}

class InodeLimitTest : public MountedSession {
 protected:
  static constexpr size_t kMaxInodeCount = 50;
  [[nodiscard]] SessionOptions get_options() const override {
    return {.max_inode_count = kMaxInodeCount};
  }
};

TEST_F(InodeLimitTest, ReleasesIdleInodesAndKeepsThePathsOfOpenOnes) {
  const FileDescriptor file = open_file("open", O_RDWR | O_CREAT);
  for (size_t index = 0; index < 1000; ++index) {
    ASSERT_TRUE(open_file(std::to_string(index), O_RDWR | O_CREAT).is_valid());
  }
  EXPECT_TRUE(wait_until([&] {
    EXPECT_TRUE(open_file("0").is_valid());  // Only lookups advance the eviction.
    return call_on_loop([&] { return filesystem_.get_reference_count() <= kMaxInodeCount; });
  }));
  EXPECT_EQ(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.get())),
            get_path("open"));
}

TEST_F(InodeLimitTest, ReleasesIdleDirectoriesAndKeepsThePathsOfOpenOnes) {
  ASSERT_TRUE(std::filesystem::create_directories(get_path("parent/open")));
  const FileDescriptor directory = open_file("parent/open", O_PATH);
  for (size_t index = 0; index < 300; ++index) {
    ASSERT_TRUE(std::filesystem::create_directory(get_path(std::to_string(index))));
  }
  EXPECT_TRUE(wait_on_loop([&] {
    session_->set_inode_limit(kMaxInodeCount);
    return filesystem_.get_reference_count() <= kMaxInodeCount / 3;
  }));
  EXPECT_EQ(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", directory.get())),
            get_path("parent/open"));
}

TEST_F(InodeLimitTest, KeepsThePathOfAFileThatIsOpenedAfterItsSelection) {
  const FileDescriptor file = open_file("file", O_RDWR | O_CREAT);
  ASSERT_EQ(::mknod(get_path("idle").c_str(), S_IFREG, 0), 0);
  call_on_loop([&] {
    // The file is selected as if its OPEN had yet to arrive.
    InodeTable& table = session_->get_inode_table();
    KernelInode& inode = table.get_inode(FUSE_ROOT_ID + 1);
    ASSERT_EQ(std::exchange(inode.open_count, 0), 1);
    session_->set_inode_limit(0);
    inode.open_count = 1;
  });
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_reference_count() == 1; }));
  EXPECT_EQ(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.get())),
            get_path("file"));
}

class FileMountTest : public InodeLimitTest {
 protected:
  // `prune` must make the kernel forget an idle file, but not a mountpoint.
  void expect_mount_to_survive(const std::function<void()>& prune) {
    create_remotely("covered", "secret");
    if (::mount("/dev/null", get_path("covered").c_str(), nullptr, MS_BIND, nullptr) != 0) {
      GTEST_SKIP() << "requires CAP_SYS_ADMIN";
    }
    EXPECT_EQ(::mknod(get_path("idle").c_str(), S_IFREG, 0), 0);
    prune();
    EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_file("idle").reference_count == 0; }));
    EXPECT_EQ(read_text(open_file("covered")), "");
    EXPECT_EQ(::umount2(get_path("covered").c_str(), MNT_DETACH), 0);
  }
};

TEST_F(FileMountTest, SurvivesTheEvictionOfIdleInodes) {
  expect_mount_to_survive([&] { call_on_loop([&] { session_->set_inode_limit(0); }); });
}

TEST_F(FileMountTest, SurvivesTheEvictionMethodOfOlderKernels) {
  expect_mount_to_survive([&] { prune_all_dentries(get_cached_status(get_path("")).device); });
}

TEST_F(InodeLimitTest, LowerLimitReleasesInodesWithoutALookup) {
  constexpr size_t kLowerLimit = 10;
  for (size_t index = 0; index < kMaxInodeCount; ++index) {
    ASSERT_TRUE(open_file(std::to_string(index), O_RDWR | O_CREAT).is_valid());
  }
  EXPECT_TRUE(wait_until([&] {
    return call_on_loop([&] {
      session_->set_inode_limit(kLowerLimit);
      return filesystem_.get_reference_count() <= kLowerLimit;
    });
  }));
}

TEST_F(InvalidationTest, CallThatHoldsTheLockOfABlockedDirectoryDoesNotWaitForTheExpiry) {
  if (std::ifstream("/proc/self/stack").get() == EOF) {
    GTEST_SKIP() << "requires a kernel with CONFIG_STACKTRACE";
  }
  const InodeId id = create_remotely("directory", "", S_IFDIR | 0777);
  create_remotely("file");
  const FileDescriptor directory = open_file("directory", O_PATH);
  const uint64_t expiry_count = get_probe_count("fuse.name_revoked_by_expiry");
  auto result = start_blocked_call("lookup", [&] { return ::unlink(get_path("file").c_str()); });
  await_on_loop([&] { return session_->revoke_name(id); });
  unblock_calls();
  EXPECT_EQ(result.get(), 0);
  EXPECT_EQ(get_probe_count("fuse.name_revoked_by_expiry"), expiry_count);
}

}  // namespace
}  // namespace rollfs
