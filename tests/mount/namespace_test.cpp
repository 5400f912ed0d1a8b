// Operations on names and directories, each observed from another node.
#include <barrier>

#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class NamespaceTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 3;

  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(kNodeCount));
  }

  [[nodiscard]] int make_directory(size_t node, const std::string& name) const {
    return ::mkdir(get_path(node, name).c_str(), 0755);
  }

  [[nodiscard]] int rename_path(size_t node, const std::string& from, const std::string& to) const {
    return ::rename(get_path(node, from).c_str(), get_path(node, to).c_str());
  }

  template <typename Function>
  static void run_on_every_node(const Function& function) {
    std::array<std::jthread, kNodeCount> threads;
    for (size_t node = 0; node < kNodeCount; ++node) {
      threads.at(node) = std::jthread(function, node);
    }
  }
};

TEST_F(NamespaceTest, CreateAndUnlinkAreVisibleAtOnce) {
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(get_open_error(get_path(1, "file"), O_RDONLY), ENOENT);
    write_file(get_path(0, "file"), std::to_string(round));
    EXPECT_EQ(read_file(get_path(1, "file")), std::to_string(round));
    EXPECT_EQ(get_open_error(get_path(1, "file"), O_WRONLY | O_CREAT | O_EXCL), EEXIST);
    ASSERT_SYSCALL(::unlink(get_path(2, "file").c_str()));
    EXPECT_ERRNO(ENOENT, ::unlink(get_path(0, "file").c_str()));
  }
}

TEST_F(NamespaceTest, ExclusiveCreateHasOneWinner) {
  std::array<std::atomic<int>, 50> winner_counts{};
  std::barrier start_barrier(kNodeCount);
  run_on_every_node([&](size_t node) {
    for (size_t index = 0; index < winner_counts.size(); ++index) {
      start_barrier.arrive_and_wait();
      const int error =
          get_open_error(get_path(node, std::to_string(index)), O_WRONLY | O_CREAT | O_EXCL);
      EXPECT_THAT(error, testing::AnyOf(0, EEXIST));
      winner_counts.at(index) += error == 0 ? 1 : 0;
    }
  });
  for (const std::atomic<int>& winner_count : winner_counts) {
    EXPECT_EQ(winner_count, 1);
  }
}

TEST_F(NamespaceTest, ConcurrentCreatesOpenOneFile) {
  constexpr size_t kFileCount = 30;
  std::barrier start_barrier(kNodeCount);
  run_on_every_node([&](size_t node) {
    for (size_t index = 0; index < kFileCount; ++index) {
      start_barrier.arrive_and_wait();
      write_at(open_file(get_path(node, std::to_string(index)), O_WRONLY | O_CREAT), node,
               std::to_string(node));
    }
  });
  for (size_t index = 0; index < kFileCount; ++index) {
    EXPECT_EQ(read_file(get_path(0, std::to_string(index))), "012");
  }
}

TEST_F(NamespaceTest, CreatesAndRemovesDirectories) {
  ASSERT_SYSCALL(make_directory(0, "parent"));
  ASSERT_SYSCALL(make_directory(1, "parent/child"));
  EXPECT_ERRNO(EEXIST, make_directory(2, "parent/child"));
  EXPECT_EQ(get_attributes(get_path(2, "parent")).st_mode, S_IFDIR | 0755);
  EXPECT_THAT(list_directory(get_path(0, "parent")), ElementsAre("child"));
  EXPECT_ERRNO(ENOTEMPTY, ::rmdir(get_path(0, "parent").c_str()));
  EXPECT_ERRNO(EISDIR, ::unlink(get_path(0, "parent/child").c_str()));

  ASSERT_SYSCALL(::rmdir(get_path(2, "parent/child").c_str()));
  EXPECT_EQ(get_open_error(get_path(1, "parent/child"), O_RDONLY), ENOENT);
  EXPECT_EQ(get_open_error(get_path(0, "parent/child/file"), O_WRONLY | O_CREAT), ENOENT);
  ASSERT_SYSCALL(::rmdir(get_path(1, "parent").c_str()));
  EXPECT_THAT(list_directory(get_path(0)), IsEmpty());
}

TEST_F(NamespaceTest, RenameReplacesFileThatStaysReadable) {
  ASSERT_SYSCALL(make_directory(0, "shot"));
  write_file(get_path(0, "shot/frame"), "old");
  const FileDescriptor old_file = open_file(get_path(1, "shot/frame"), O_RDONLY);
  write_file(get_path(0, "temporary"), "new");

  ASSERT_SYSCALL(rename_path(2, "temporary", "shot/frame"));
  EXPECT_EQ(read_file(get_path(1, "shot/frame")), "new");
  EXPECT_EQ(get_open_error(get_path(0, "temporary"), O_RDONLY), ENOENT);
  EXPECT_EQ(read_all(old_file), "old");
  EXPECT_EQ(get_attributes(old_file).st_nlink, 0);
}

TEST_F(NamespaceTest, RenamedOverNameNeverDisappears) {
  write_file(get_path(0, "current"), "0");
  const std::jthread reader([&](const std::stop_token& stop_token) {
    int previous_version = 0;
    while (!stop_token.stop_requested()) {
      const std::string text = read_file(get_path(1, "current"));
      ASSERT_FALSE(text.empty());
      ASSERT_GE(std::stoi(text), previous_version);
      previous_version = std::stoi(text);
    }
  });
  for (int version = 1; version <= 100; ++version) {
    write_file(get_path(0, "next"), std::to_string(version));
    ASSERT_SYSCALL(rename_path(0, "next", "current"));
  }
}

TEST_F(NamespaceTest, RenamesDirectories) {
  for (const std::string name : {"a", "a/inner", "b", "empty"}) {
    ASSERT_SYSCALL(make_directory(0, name));
  }
  write_file(get_path(0, "a/inner/file"), "data");
  EXPECT_EQ(read_file(get_path(1, "a/inner/file")), "data");

  ASSERT_SYSCALL(rename_path(2, "a/inner", "b/moved"));
  EXPECT_EQ(get_open_error(get_path(1, "a/inner/file"), O_RDONLY), ENOENT);
  EXPECT_EQ(read_file(get_path(1, "b/moved/file")), "data");
  EXPECT_ERRNO(EINVAL, rename_path(0, "b", "b/moved/cycle"));
  EXPECT_ERRNO(ENOTEMPTY, rename_path(0, "a", "b"));

  ASSERT_SYSCALL(rename_path(1, "b", "empty"));
  EXPECT_THAT(list_directory(get_path(0)), ElementsAre("a", "empty"));
  EXPECT_EQ(read_file(get_path(2, "empty/moved/file")), "data");
}

TEST_F(NamespaceTest, OpposingDirectoryRenamesCreateNoCycle) {
  for (int round = 0; round < 5; ++round) {
    const std::string first = fmt::format("first-{}", round);
    const std::string second = fmt::format("second-{}", round);
    ASSERT_SYSCALL(make_directory(2, first));
    ASSERT_SYSCALL(make_directory(2, second));
    int other_result = 0;
    std::jthread other_node([&] { other_result = rename_path(1, second, first + "/child"); });
    const int result = rename_path(0, first, second + "/child");
    other_node.join();
    EXPECT_NE(result == 0, other_result == 0);
    EXPECT_EQ(list_directory(get_path(2)).size(), round + 1);
  }
}

TEST_F(NamespaceTest, ListsEveryEntryOfSharedDirectoryOnce) {
  constexpr size_t kFileCount = 900;
  ASSERT_SYSCALL(make_directory(0, "shared"));
  const auto get_name = [](size_t index) {
    return fmt::format("{:x<{}}", index, 4 + (index % 90));
  };
  run_on_every_node([&](size_t node) {
    for (size_t index = node; index < kFileCount; index += kNodeCount) {
      open_file(get_path(node, "shared") / get_name(index), O_WRONLY | O_CREAT | O_EXCL);
    }
  });
  std::multiset<std::string> expected;
  for (size_t index = 0; index < kFileCount; ++index) {
    expected.insert(get_name(index));
  }
  run_on_every_node(
      [&](size_t node) { EXPECT_EQ(list_directory(get_path(node, "shared")), expected); });

  EXPECT_EQ(std::filesystem::remove_all(get_path(1, "shared")), kFileCount + 1);
  EXPECT_THAT(list_directory(get_path(2)), IsEmpty());
}

TEST_F(NamespaceTest, FollowsSymbolicLinks) {
  write_file(get_path(0, "target"), "data");
  ASSERT_SYSCALL(::symlink("target", get_path(0, "link").c_str()));
  EXPECT_EQ(read_file(get_path(1, "link")), "data");
  EXPECT_TRUE(S_ISLNK(get_attributes(get_path(1, "link")).st_mode));

  const std::string long_target(4000, 't');
  ASSERT_SYSCALL(::unlink(get_path(2, "link").c_str()));
  ASSERT_SYSCALL(::symlink(long_target.c_str(), get_path(2, "link").c_str()));
  EXPECT_EQ(read_symlink(get_path(1, "link")), long_target);
  EXPECT_EQ(get_attributes(get_path(0, "link")).st_size, long_target.size());
}

TEST_F(NamespaceTest, HardLinksShareOneInode) {
  write_file(get_path(0, "first"), "data");
  EXPECT_EQ(get_attributes(get_path(2, "first")).st_nlink, 1);
  ASSERT_SYSCALL(::link(get_path(1, "first").c_str(), get_path(1, "second").c_str()));
  EXPECT_EQ(get_attributes(get_path(2, "first")).st_nlink, 2);
  EXPECT_EQ(get_attributes(get_path(2, "first")).st_ino,
            get_attributes(get_path(0, "second")).st_ino);

  write_file(get_path(0, "first"), "changed");
  ASSERT_SYSCALL(::unlink(get_path(0, "first").c_str()));
  EXPECT_EQ(read_file(get_path(2, "second")), "changed");
  EXPECT_EQ(get_attributes(get_path(1, "second")).st_nlink, 1);
}

TEST_F(NamespaceTest, AcceptsArbitraryNamesUpTo255Bytes) {
  const std::string name = "\xff\n " + std::string(252, 'n');
  write_file(get_path(0, name), "data");
  EXPECT_THAT(list_directory(get_path(1)), ElementsAre(name));
  EXPECT_EQ(get_open_error(get_path(1, name + "n"), O_WRONLY | O_CREAT), ENAMETOOLONG);
}

// The kernel can process the reply to an earlier GETATTR after the reply to the change.
TEST_F(NamespaceTest, ConcurrentStatDoesNotHideALocalChangeOfADirectory) {
  const FileDescriptor directory = open_file(get_path(0), O_RDONLY | O_DIRECTORY);
  std::array<std::jthread, 4> readers;
  for (std::jthread& reader : readers) {
    reader = std::jthread([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        struct statx attributes{};
        ASSERT_SYSCALL(::statx(directory.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
                               STATX_NLINK, &attributes));
      }
    });
  }
  for (int round = 0; round < 500; ++round) {
    ASSERT_SYSCALL(::mkdirat(directory.get(), "child", 0755));
    ASSERT_EQ(get_attributes(directory).st_nlink, 3) << "round " << round;
    ASSERT_SYSCALL(::unlinkat(directory.get(), "child", AT_REMOVEDIR));
    ASSERT_EQ(get_attributes(directory).st_nlink, 2) << "round " << round;
  }
}

}  // namespace
}  // namespace rollfs
