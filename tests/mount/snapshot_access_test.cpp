// Programs that read snapshots through real mounts, and back them up.
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/xattr.h>

#include "mount/cluster_fixture.h"
#include "mount/other_user.h"

namespace rollfs {
namespace {

class SnapshotAccessTest : public ClusterFixture {
 protected:
  [[nodiscard]] CommandResult run_snapshot(const std::string& command,
                                           const std::string& arguments) const {
    return run_rollfs(fmt::format("snapshot {} {} {}", command, get_path(0).string(), arguments));
  }

  [[nodiscard]] int run_script(const Path& directory, const std::string& script) const {
    const Path path = get_directory() / "script.sh";
    write_file(path, fmt::format("set -e; cd {}\n{}", directory.string(), script));
    return std::system(("bash " + path.string()).c_str());  // NOLINT(cert-env33-c, *-mt-unsafe)
  }

  static bool becomes_stale(const FileDescriptor& file) {
    char byte = 0;
    return wait_until([&] { return get_errno(::pread(file.get(), &byte, 1, 0)) == ESTALE; },
                      kRecoveryTimeout);
  }
};

TEST_F(SnapshotAccessTest, UsersReadWithThePermissionsOfThatTime) {
  ASSERT_TRUE(start_cluster(2));
  const std::string data = generate_data(1, 300'000);
  write_file(get_path(0, "public"), data);
  ASSERT_SYSCALL(::setxattr(get_path(0, "public").c_str(), "user.tag", "old", 3, 0));
  ASSERT_EQ(run_script(get_path(0), "chmod 644 public; (umask 77; echo secret > private)"), 0);
  ASSERT_TRUE(has_succeeded(run_snapshot("create", "old")));
  ASSERT_EQ(run_script(get_path(0), "echo new > public; chmod 600 public; chmod 644 private"), 0);
  ASSERT_SYSCALL(::removexattr(get_path(0, "public").c_str(), "user.tag"));

  const Path path = get_path(1, ".snapshots/old/public");
  EXPECT_THAT(list_directory(get_path(1)), testing::ElementsAre("private", "public"));
  EXPECT_THAT(list_directory(get_path(1, ".snapshots")), testing::ElementsAre("old"));
  EXPECT_EQ(open_as_user(path, O_RDONLY), 0);
  EXPECT_EQ(open_as_user(get_path(1, ".snapshots/old/private"), O_RDONLY), EACCES);
  EXPECT_EQ(::getxattr(path.c_str(), "user.tag", nullptr, 0), 3);
  EXPECT_NE(get_attributes(path).st_ino, get_attributes(get_path(1, "public")).st_ino);

  EXPECT_EQ(get_open_error(path, O_WRONLY), EROFS);
  EXPECT_EQ(get_open_error(path, O_RDONLY | O_TRUNC), EROFS);
  EXPECT_EQ(get_open_error(get_path(1, ".snapshots/old/new"), O_CREAT | O_WRONLY), EROFS);
  EXPECT_ERRNO(EROFS, ::truncate(path.c_str(), 0));
  EXPECT_ERRNO(EROFS, ::chmod(path.c_str(), 0));
  EXPECT_ERRNO(EROFS, ::unlink(path.c_str()));
  EXPECT_ERRNO(EROFS, ::link(path.c_str(), get_path(1, "link").c_str()));
  for (const char* name : {".snapshots", ".snapshots/old"}) {
    EXPECT_ERRNO(EROFS, ::rmdir(get_path(1, name).c_str()));
    EXPECT_ERRNO(EROFS, ::rename(get_path(1, name).c_str(), get_path(1, "moved").c_str()));
  }

  const FileDescriptor file = open_file(path, O_RDONLY);
  ASSERT_SYSCALL(::flock(file.get(), LOCK_SH));
  void* const mapping = ::mmap(nullptr, data.size(), PROT_READ, MAP_SHARED, file.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  EXPECT_TRUE(is_same_data({static_cast<const char*>(mapping), data.size()}, data));
  ::munmap(mapping, data.size());
  ASSERT_EQ(run_script(get_path(1), "cp .snapshots/old/public ."), 0);
  EXPECT_TRUE(is_same_data(read_file(get_path(0, "public")), data));
}

TEST_F(SnapshotAccessTest, DescriptorOutlivesItsDaemonButNotItsSnapshot) {
  ASSERT_TRUE(start_cluster(2));
  const std::string data = generate_data(1, 8 * kMiB);
  write_file(get_path(0, "file"), data);
  ASSERT_TRUE(has_succeeded(run_snapshot("create", "old")));
  write_file(get_path(0, "file"), "new");
  const Path path = get_path(1, ".snapshots/old/file");
  const FileDescriptor file = open_file(path, O_RDONLY);
  ASSERT_TRUE(has_succeeded(run_on_mount(1, "upgrade node --binary " ROLLFS_EXECUTABLE)));
  EXPECT_EQ(read_at(file, 4 * kMiB, 9), data.substr(4 * kMiB, 9));
  ASSERT_SYSCALL(::kill(get_status(1).at("pid"), SIGKILL));
  EXPECT_TRUE(is_same_data(read_all(file), data));

  EXPECT_EQ(get_attributes(path).st_size, data.size());
  ASSERT_TRUE(has_succeeded(run_snapshot("destroy", "old")));
  struct stat status{};
  EXPECT_ERRNO(ENOENT, ::stat(path.c_str(), &status));
  ASSERT_TRUE(has_succeeded(run_snapshot("create", "old")));
  EXPECT_EQ(read_file(path), "new");
  EXPECT_TRUE(becomes_stale(file));
}

TEST_F(SnapshotAccessTest, HandleOpensOnAnotherNodeUntilTheDestruction) {
  ASSERT_TRUE(start_cluster(2, "--size 64G -o export"));
  ASSERT_EQ(run_script(get_path(0), "mkdir -p outer/inner; echo old > outer/inner/file"), 0);
  ASSERT_TRUE(has_succeeded(run_snapshot("create", "old")));
  std::array<uint32_t, 2 + (MAX_HANDLE_SZ / 4)> storage{MAX_HANDLE_SZ};
  auto* const handle = reinterpret_cast<file_handle*>(storage.data());
  int mount_id = 0;
  ASSERT_SYSCALL(::name_to_handle_at(AT_FDCWD, get_path(0, ".snapshots/old/outer/inner").c_str(),
                                     handle, &mount_id, 0));
  const FileDescriptor root = open_file(get_path(1), O_RDONLY);
  const FileDescriptor directory(::open_by_handle_at(root.get(), handle, O_RDONLY));
  ASSERT_SYSCALL(directory.get());
  EXPECT_EQ(read_all(FileDescriptor(::openat(directory.get(), "file", O_RDONLY))), "old\n");

  ASSERT_TRUE(has_succeeded(run_snapshot("destroy", "old")));
  ASSERT_TRUE(has_succeeded(run_snapshot("create", "old")));
  EXPECT_ERRNO(ESTALE, ::open_by_handle_at(root.get(), handle, O_RDONLY));
}

TEST_F(SnapshotAccessTest, DiffPrintsNamesWithAnyBytes) {
  ASSERT_TRUE(start_cluster(2));
  ASSERT_EQ(run_script(get_path(1), "mkdir d; touch d/f gone '#kept'"), 0);
  ASSERT_TRUE(has_succeeded(run_snapshot("create", "a")));
  ASSERT_EQ(run_script(get_path(1), R"(mv d e; rm gone; echo > '#kept'; touch $'n\n\xff')"), 0);
  ASSERT_TRUE(has_succeeded(run_snapshot("create", "b")));

  EXPECT_EQ(run_snapshot("diff", "a b").output,
            "M\t#kept\nM\t./\nR\td/\te/\n-\tgone\n+\tn\\x0a\xff\n");
  const auto list_paths = [this](const std::string& format) {
    std::string output = run_snapshot("diff", "a b --format " + format).output;
    std::ranges::replace(output, '\0', '|');
    return output;
  };
  EXPECT_EQ(list_paths("rsync"), "./#kept|.|./d|./e|./e/f|./gone|./n\n\xff|");
  EXPECT_EQ(list_paths("restic"), "./#kept|./e/f|./n\n\xff|");
  EXPECT_EQ(list_paths("obsolete"), "./#kept|./d|./e/f|./gone|./n\n\xff|");
  EXPECT_EQ(nlohmann::json::parse(run_snapshot("diff", "a b --json").output).at("changes").at(2),
            nlohmann::json(
                {{"change", "renamed"}, {"old_path", "d"}, {"path", "e"}, {"is_directory", true}}));
  EXPECT_TRUE(has_failed_with(run_snapshot("diff", "b a"), "'b' is newer than 'a'"));
  EXPECT_TRUE(has_failed_with(run_snapshot("diff", "a c"), "no snapshot 'c'"));
}

}  // namespace
}  // namespace rollfs
