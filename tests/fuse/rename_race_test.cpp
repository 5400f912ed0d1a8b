// Renames by another node between the requests of one local call.
#include <sys/mount.h>

#include <fstream>

#include "fuse/mounted_session.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

class RenameRaceTest : public MountedSession {
 protected:
  void TearDown() override {
    call_on_loop([&] { filesystem_.set_call_observer(nullptr); });
    MountedSession::TearDown();
  }

  void move_entry(const std::string& source, const std::string& target) {
    auto& entries = filesystem_.get_root().entries;
    if (entries.contains(target)) {
      filesystem_.remove_file(kRootInode, target);
    }
    entries[target] = entries.extract(source).mapped();
  }

  // Runs each of `changes` before the call of `operation` with its index, counted from now.
  void schedule_changes(const std::string& operation,
                        const std::map<size_t, std::function<void()>>& changes) {
    call_on_loop([&] {
      filesystem_.set_call_observer([=, index = size_t{0}](const std::string& name) mutable {
        if (name == operation && changes.contains(index++)) {
          changes.at(index - 1)();
        }
      });
    });
  }

  int rename_file(const std::string& source, const std::string& target, unsigned flags = 0) {
    return get_errno(
        ::renameat2(AT_FDCWD, get_path(source).c_str(), AT_FDCWD, get_path(target).c_str(), flags));
  }

  bool has_name(const std::string& name) { return open_file(name, O_PATH).is_valid(); }

  // Returns false if the kernel does not cache `name`.
  bool cache_name(const std::string& name) {
    call_on_loop([&] { filesystem_.get_root().stable_since = SystemClock().get_time() - 1h; });
    return wait_until([&] {
      const uint64_t count = get_request_count(FUSE_LOOKUP);
      for (size_t index = 0; index < 200; ++index) {
        EXPECT_TRUE(has_name(name));
      }
      return get_request_count(FUSE_LOOKUP) < count + 200;
    });
  }

  // Creates a file with the names "source", `target` and "third".
  void create_links(const std::string& target) {
    const InodeId id = create_remotely("source");
    call_on_loop([&] {
      filesystem_.get_file("source").attributes.link_count = 3;
      filesystem_.get_root().entries.insert({{target, id}, {"third", id}});
    });
  }

  // The kernel keeps the directory "work" while the result is open.
  FileDescriptor create_work_directory() {
    const InodeId id = create_remotely("work", "", S_IFDIR | 0777);
    call_on_loop([&] { filesystem_.add_file(id, "frame", {.mode = S_IFREG | 0666}); });
    return open_file("work", O_PATH);
  }
};

TEST_F(RenameRaceTest, SourceThatMovesToTheTargetBetweenTheLookupsIsAbsent) {
  size_t index = 0;
  for (const uint32_t type : {S_IFREG, S_IFDIR}) {
    for (const unsigned flags : {0, RENAME_NOREPLACE}) {
      for (const bool has_target : {false, true}) {
        const std::string source = fmt::format("queued{}", ++index);
        const std::string target = fmt::format("running{}", index);
        create_remotely(source, "", type | 0777);
        if (has_target) {
          create_remotely(target, "", type | 0777);
          ASSERT_TRUE(has_name(target));
        }
        schedule_changes("lookup", {{1, [=, this] { move_entry(source, target); }}});
        EXPECT_EQ(rename_file(source, target, flags), ENOENT) << source;
        EXPECT_TRUE(has_name(target));
      }
    }
  }
}

TEST_F(RenameRaceTest, SourceWithACachedNameThatMovesToTheTargetIsAbsent) {
  for (const uint32_t type : {S_IFREG, S_IFDIR}) {
    const std::string source = fmt::format("queued{}", type);
    const std::string target = fmt::format("running{}", type);
    create_remotely(source, "", type | 0777);
    ASSERT_TRUE(cache_name(source));
    auto result = start_blocked_call("lookup", [&] { return rename_file(source, target); });
    call_on_loop([&] { move_entry(source, target); });
    unblock_calls();
    EXPECT_EQ(result.get(), ENOENT);
  }
}

// The kernel still has the file under the target, although that link was removed before the call.
TEST_F(RenameRaceTest, CachedLinkThatMovesToAnotherFormerLinkIsAbsent) {
  create_links("target");
  const FileDescriptor target = open_file("target", O_PATH);
  call_on_loop([&] { filesystem_.remove_file(kRootInode, "target"); });
  ASSERT_TRUE(cache_name("source"));
  auto result = start_blocked_call("lookup", [&] { return rename_file("source", "target"); });
  call_on_loop([&] { move_entry("source", "target"); });
  unblock_calls();
  EXPECT_EQ(result.get(), ENOENT);
}

// The rename holds its cached source while the daemon is too slow to read the LOOKUP of the target.
TEST_F(RenameRaceTest, CachedLinkThatMovesDuringALongStallIsAbsent) {
  create_links("target");
  const FileDescriptor target = open_file("target", O_PATH);
  call_on_loop([&] { filesystem_.remove_file(kRootInode, "target"); });
  ASSERT_TRUE(cache_name("source"));
  auto result = call_on_loop([&] {
    auto call = std::async(std::launch::async, [&] { return rename_file("source", "target"); });
    std::this_thread::sleep_for(2500ms);
    move_entry("source", "target");
    return call;
  });
  EXPECT_EQ(result.get(), ENOENT);
}

TEST_F(RenameRaceTest, RenameKeepsTheMountOnAFileThatHasLostACachedLink) {
  create_links("mount point");
  create_remotely("other");
  const std::string path = get_path("mount point");
  if (::mount("/etc/passwd", path.c_str(), nullptr, MS_BIND, nullptr) != 0) {
    GTEST_SKIP() << "requires CAP_SYS_ADMIN";
  }
  ASSERT_TRUE(cache_name("source"));
  call_on_loop([&] { filesystem_.remove_file(kRootInode, "source"); });
  EXPECT_EQ(rename_file("other", "mount point"), EINTR);
  EXPECT_EQ(rename_file("other", "mount point"), EBUSY);
  EXPECT_EQ(get_errno(::umount(path.c_str())), 0);
}

TEST_F(RenameRaceTest, ExchangeTakesEffectAlthoughBothAttemptsAreOvertaken) {
  create_remotely("left", "left");
  create_remotely("right", "right");
  const auto exchange_entries = [this] {
    auto& entries = filesystem_.get_root().entries;
    std::swap(entries.at("left"), entries.at("right"));
  };
  schedule_changes("lookup", {{1, exchange_entries}, {4, exchange_entries}});
  EXPECT_EQ(rename_file("left", "right", RENAME_EXCHANGE), 0);
  EXPECT_EQ(read_remotely("left"), "right");
  EXPECT_EQ(call_on_loop([&] { return filesystem_.get_call_count("rename"); }), 1);
  EXPECT_EQ(get_probe_count("fuse.inode_substituted"), 1);
}

class NoReplaceRaceTest : public RenameRaceTest {
 protected:
  void SetUp() override {
    RenameRaceTest::SetUp();
    if (std::ifstream("/proc/self/stack").get() == EOF) {
      GTEST_SKIP() << "requires root, and a kernel with CONFIG_STACKTRACE";
    }
  }
};

TEST_F(NoReplaceRaceTest, TargetWhoseLockAnotherCallHasFetchedCausesNoEexist) {
  create_remotely("source");
  schedule_changes("lookup", {{1, [this] {
                                 move_entry("source", "other");
                                 filesystem_.add_file(kRootInode, "target", {.mode = S_IFREG});
                               }}});
  EXPECT_EQ(rename_file("source", "target", RENAME_NOREPLACE), ENOENT);
}

TEST_F(NoReplaceRaceTest, CachedSourceThatHasGoneCausesNoEexist) {
  create_remotely("source");
  ASSERT_TRUE(cache_name("source"));
  auto result = start_blocked_call(
      "lookup", [&] { return rename_file("source", "target", RENAME_NOREPLACE); });
  await_on_loop([&] { return session_->revoke_entries(kRootInode); });
  call_on_loop([&] { move_entry("source", "other"); });
  create_remotely("target");
  unblock_calls();
  EXPECT_EQ(result.get(), ENOENT);
}

TEST_F(NoReplaceRaceTest, CachedDirectoryThatHasGoneCausesNoEexist) {
  const InodeId id = create_remotely("source", "", S_IFDIR | 0777);
  ASSERT_TRUE(cache_name("source"));
  auto result = start_blocked_call(
      "lookup", [&] { return rename_file("source/", "target", RENAME_NOREPLACE); });
  await_on_loop([&] { return session_->revoke_name(id); });
  call_on_loop([&] { move_entry("source", "other"); });
  create_remotely("target", "", S_IFDIR | 0777);
  unblock_calls();
  EXPECT_EQ(result.get(), ENOENT);
}

TEST_F(NoReplaceRaceTest, TargetThatAppearsAfterTheSourceHasGoneCausesNoEexist) {
  create_remotely("source");
  schedule_changes("lookup", {{1, [this] { filesystem_.block_calls("lookup"); }}});
  auto result = std::async(std::launch::async,
                           [&] { return rename_file("source", "target", RENAME_NOREPLACE); });
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_blocked_call_count() > 0; }));
  call_on_loop([&] { move_entry("source", "other"); });
  create_remotely("target");
  unblock_calls();
  EXPECT_EQ(result.get(), ENOENT);
}

TEST_F(RenameRaceTest, TwoLinksOfOneFileStayAsTheyAre) {
  const FileDescriptor file = open_file("file", O_RDWR | O_CREAT);
  ASSERT_EQ(::link(get_path("file").c_str(), get_path("link").c_str()), 0);
  EXPECT_EQ(rename_file("file", "link"), 0);
  EXPECT_EQ(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.get())),
            get_path("file"));
  EXPECT_TRUE(has_name("file"));
}

TEST_F(RenameRaceTest, OtherCallsFindTheFileUnderItsNewName) {
  create_remotely("old", "data");
  ASSERT_TRUE(has_name("old"));
  call_on_loop([&] { move_entry("old", "new"); });
  EXPECT_EQ(read_text(open_file("new")), "data");
}

// A limit: __d_unalias() only tries the mutex that every rename between two directories holds.
TEST_F(RenameRaceTest, DirectoryThatMovesDuringALocalRenameGivesEstaleUntilItsEnd) {
  const FileDescriptor directory = create_work_directory();
  for (const char* name : {"done", "left", "right", "left/file"}) {
    ASSERT_EQ(::mkdir(get_path(name).c_str(), 0777), 0);
  }
  auto result =
      start_blocked_call("rename", [&] { return rename_file("left/file", "right/file"); });
  call_on_loop([&] {
    filesystem_.get_file("done").entries.insert(filesystem_.get_root().entries.extract("work"));
  });
  EXPECT_EQ(get_errno(::mkdir(get_path("done/work/new").c_str(), 0777)), ESTALE);
  unblock_calls();
  EXPECT_EQ(result.get(), 0);
  EXPECT_EQ(get_errno(::mkdir(get_path("done/work/new").c_str(), 0777)), 0);
}

TEST_F(RenameRaceTest, RmdirLeavesTheDirectoryUsableThatHasLostTheName) {
  const FileDescriptor directory = create_work_directory();
  schedule_changes("unlink", {{0, [this] {
                                 move_entry("work", "done");
                                 filesystem_.add_file(kRootInode, "work", {.mode = S_IFDIR | 0777});
                               }}});
  EXPECT_EQ(get_errno(::rmdir(get_path("work").c_str())), 0);
  EXPECT_FALSE(has_name("work"));
  EXPECT_TRUE(has_name("done/frame"));
}

TEST_F(RenameRaceTest, RenameLeavesTheDirectoryUsableThatHasLeftTheTarget) {
  const FileDescriptor directory = create_work_directory();
  create_remotely("next", "", S_IFDIR | 0777);
  schedule_changes("rename", {{0, [this] { move_entry("work", "done"); }}});
  EXPECT_EQ(rename_file("next", "work"), 0);
  EXPECT_TRUE(has_name("done/frame"));
}

}  // namespace
}  // namespace rollfs
