// `rollfs seal`, and the page cache of sealed files.
#include <sys/mman.h>
#include <sys/xattr.h>

#include <csignal>
#include <thread>

#include "base/seal_xattr.h"
#include "mount/cluster_fixture.h"
#include "mount/other_user.h"

namespace rollfs {
namespace {

class SealedFileTest : public ClusterFixture {
 protected:
  CommandResult run_seal(const std::string& options, const std::string& name) {
    return run_rollfs(fmt::format("seal {} '{}'", options, get_path(0, name).string()));
  }

  uint64_t get_request_count(size_t node_index) {
    return get_status(node_index).at("counters").at("fuse_requests");
  }

  void expect_cached_reads(const FileDescriptor& file) {
    constexpr uint64_t kReadCount = 200;
    ASSERT_TRUE(is_same_data(read_at(file, 0, 2 * data_.size()), data_));
    const uint64_t initial_count = get_request_count(1);
    for (uint64_t index = 0; index < kReadCount; ++index) {
      ASSERT_EQ(read_at(file, index * 1000, 100), data_.substr(index * 1000, 100));
    }
    EXPECT_LT(get_request_count(1) - initial_count, kReadCount / 4);
  }

  const std::string data_ = generate_data(1, 300'001);
};

int seal_path(const Path& path, std::string_view value = kSealedValue) {
  return get_errno(::setxattr(path.c_str(), kSealXattr, value.data(), value.size(), 0));
}

TEST_F(SealedFileTest, CommandSealsTreesAndReportsEachRefusal) {
  ASSERT_TRUE(start_cluster(2));
  std::filesystem::create_directories(get_path(0, "tree/child"));
  write_file(get_path(0, "tree/child/file"), "data");
  write_file(get_path(0, "outside"), "data");
  std::filesystem::create_symlink("../outside", get_path(0, "tree/link"));
  FileDescriptor writer = open_file(get_path(1, "tree/busy"), O_WRONLY | O_CREAT | O_CLOEXEC);

  EXPECT_TRUE(has_failed_with(run_seal("", "tree"), "use --recursive"));
  EXPECT_TRUE(has_failed_with(run_seal("", "missing"), "No such file"));
  EXPECT_TRUE(has_failed_with(run_seal("--on-close", "outside"), "need a directory"));
  const CommandResult result = run_seal("--recursive --on-close --json", "tree");
  EXPECT_TRUE(has_failed_with(result, "busy: it is open for writing"));
  const nlohmann::json report = nlohmann::json::parse(result.output);
  EXPECT_EQ(report.at("file_count"), 1);
  EXPECT_EQ(report.at("directory_count"), 2);
  EXPECT_EQ(report.at("failures").size(), 1);
  EXPECT_EQ(get_open_error(get_path(1, "outside"), O_WRONLY), 0);
  EXPECT_EQ(get_open_error(get_path(1, "tree/child/file"), O_WRONLY), EPERM);
  EXPECT_EQ(get_open_error(get_path(1, "tree/child/file"), O_RDONLY | O_TRUNC), EPERM);
  writer = {};
  EXPECT_EQ(seal_path(get_path(1, "tree/busy")), 0);

  write_file(get_path(1, "tree/child/new"), "data");
  EXPECT_EQ(get_open_error(get_path(1, "tree/child/new"), O_WRONLY), EPERM);
  EXPECT_TRUE(has_succeeded(run_seal("--no-on-close", "tree/child")));
  write_file(get_path(1, "tree/child/later"), "data");
  EXPECT_EQ(get_open_error(get_path(1, "tree/child/later"), O_WRONLY), 0);
}

TEST_F(SealedFileTest, OnlyTheOwnerSealsAndNobodyUnseals) {
  if (::geteuid() != 0) {
    GTEST_SKIP() << "changing the user needs root";
  }
  ASSERT_TRUE(start_cluster(1));
  const Path path = get_path(0, "file");
  write_file(path, "data");
  ASSERT_SYSCALL(::chmod(path.c_str(), 0666));
  EXPECT_EQ(run_as_user([&] { return seal_path(path); }), EPERM);
  EXPECT_EQ(run_as_user([&] { return seal_path(get_path(0), kSealOnCloseValue); }), EPERM);
  ASSERT_SYSCALL(::chown(path.c_str(), kUser, kGroup));
  ASSERT_SYSCALL(::chmod(path.c_str(), 0444));
  EXPECT_EQ(seal_path(path, "yes"), EINVAL);
  EXPECT_EQ(run_as_user([&] { return seal_path(path); }), 0);
  EXPECT_ERRNO(EPERM, ::removexattr(path.c_str(), kSealXattr));
  EXPECT_EQ(::getxattr(path.c_str(), kSealXattr, nullptr, 0), std::ssize(kSealedValue));
  EXPECT_EQ(::listxattr(path.c_str(), nullptr, 0), 0);
}

TEST_F(SealedFileTest, ReplacesTheSizeAndThePagesFromBeforeTheSeal) {
  ASSERT_TRUE(start_cluster(2));
  for (const size_t old_size : {size_t{1}, data_.size(), 3 * data_.size()}) {
    const std::string name = std::to_string(old_size);
    write_file(get_path(1, name), generate_data(2, old_size));
    ASSERT_SYSCALL(::readahead(open_file(get_path(1, name), O_RDONLY).get(), 0, old_size));
    write_file(get_path(0, name), data_);
    ASSERT_EQ(seal_path(get_path(0, name)), 0);
    expect_cached_reads(open_file(get_path(1, name), O_RDONLY));
  }
}

TEST_F(SealedFileTest, FencedWriterChangesNothing) {
  ASSERT_TRUE(start_cluster(2));
  write_file(get_path(0, "file"), data_);
  FileDescriptor writer = open_file(get_path(1, "file"), O_RDWR | O_CLOEXEC);
  // The child processes of the fixture would wait to close the descriptor.
  const pid_t daemon_id = get_status(1).at("pid");
  ASSERT_SYSCALL(::kill(daemon_id, SIGSTOP));
  EXPECT_EQ(seal_path(get_path(0, "file")), 0);
  ASSERT_SYSCALL(::kill(daemon_id, SIGCONT));

  EXPECT_ERRNO(EPERM, ::pwrite(writer.get(), "x", 1, 0));
  EXPECT_ERRNO(EPERM, ::ftruncate(writer.get(), 1));
  EXPECT_ERRNO(EPERM, ::fallocate(writer.get(), 0, 0, kMiB));
  off_t source_offset = 100;
  EXPECT_LT(::copy_file_range(writer.get(), &source_offset, writer.get(), nullptr, 10, 0), 0);
  void* const page = ::mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, writer.get(), 0);
  EXPECT_ERRNO(EFAULT, ::access(static_cast<const char*>(page), F_OK));
  ASSERT_SYSCALL(::munmap(page, 1));
  EXPECT_TRUE(is_same_data(read_file(get_path(1, "file")), data_));
  writer = {};
  expect_cached_reads(open_file(get_path(1, "file"), O_RDONLY));
}

// An inflated size would add the zeros of the last page to the result.
TEST_F(SealedFileTest, StaysExactThroughAnUpgradeACrashAndALeaseExpiry) {
  ASSERT_TRUE(start_cluster(2));
  write_file(get_path(0, "file"), data_);
  ASSERT_EQ(seal_path(get_path(0, "file")), 0);
  const FileDescriptor file = open_file(get_path(1, "file"), O_RDONLY | O_CLOEXEC);
  expect_cached_reads(file);
  {
    const std::jthread observer([&](const std::stop_token& stop) {
      for (struct statx status{}; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
        ASSERT_SYSCALL(
            ::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status));
        ASSERT_EQ(status.stx_size, data_.size());
        ASSERT_TRUE(is_same_data(read_at(file, 0, data_.size()), data_));
      }
    });
    ASSERT_TRUE(has_succeeded(run_on_mount(1, "upgrade node --binary " ROLLFS_EXECUTABLE)));
    ASSERT_SYSCALL(::kill(get_status(1).at("pid"), SIGKILL));
    write_file(get_path(1, "other"), "");  // Waits for the rejoin.
    std::filesystem::rename(get_path(0, "file"), get_path(0, "renamed"));
  }
  expect_cached_reads(open_file(get_path(1, "renamed"), O_RDONLY));
}

}  // namespace
}  // namespace rollfs
