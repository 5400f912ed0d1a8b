// The calls that use the kernel's cached size of a file, and ETXTBSY, across nodes.
#include <spawn.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <future>

#include "fuse/protocol/kernel_release.h"
#include "mount/cluster_fixture.h"
#include "support/async_io.h"

namespace rollfs {
namespace {

constexpr size_t kPageSize = 4 * kKiB;

// Appends with RWF_APPEND, and returns the new position.
off_t append_with_flag(const FileDescriptor& file, std::string data) {
  const iovec buffer{data.data(), data.size()};
  EXPECT_EQ(::pwritev2(file.get(), &buffer, 1, -1, RWF_APPEND), data.size());
  return ::lseek(file.get(), 0, SEEK_CUR);
}

// Returns the new position of `file`, which has O_APPEND.
off_t append_data(const FileDescriptor& file, std::string_view data) {
  EXPECT_EQ(::write(file.get(), data.data(), data.size()), data.size());
  return ::lseek(file.get(), 0, SEEK_CUR);
}

// Sends no request.
uint64_t get_cached_size(const FileDescriptor& file) {
  struct statx status{};
  EXPECT_ERRNO(0, ::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status));
  return status.stx_size;
}

// A copy of sleep(1) that runs until its destruction.
class RunningProgram {
 public:
  explicit RunningProgram(const Path& path) {
    std::string name = "sleep";
    std::string duration = "600";
    const std::array<char*, 3> arguments{name.data(), duration.data(), nullptr};
    error_code_ =
        ::posix_spawn(&process_id_, path.c_str(), nullptr, nullptr, arguments.data(), environ);
  }
  RunningProgram(const RunningProgram&) = delete;
  RunningProgram& operator=(const RunningProgram&) = delete;
  ~RunningProgram() {
    if (error_code_ == 0) {
      ::kill(process_id_, SIGKILL);
      ::waitpid(process_id_, nullptr, 0);
    }
  }

  [[nodiscard]] int get_error_code() const { return error_code_; }

 private:
  pid_t process_id_ = 0;
  int error_code_ = 0;
};

class OpenFileTest : public ClusterFixture {
 protected:
  FileDescriptor open_on_node(size_t index, int flags) {
    return open_file(get_path(index, "file"), flags | O_CREAT);
  }
};

TEST_F(OpenFileTest, CopiesAndPageFaultsSeeARemoteExtension) {
  ASSERT_TRUE(start_cluster(2));
  const FileDescriptor writer = open_on_node(0, O_WRONLY | O_APPEND);
  const FileDescriptor reader = open_on_node(1, O_RDONLY | O_DIRECT);
  const FileDescriptor target = open_file(get_path(1, "copy"), O_RDWR | O_CREAT);
  const std::string data = generate_data(1, kPageSize);

  append_data(writer, data);
  EXPECT_EQ(::copy_file_range(reader.get(), nullptr, target.get(), nullptr, kMiB, 0), kPageSize);
  append_data(writer, data);
  EXPECT_EQ(::sendfile(target.get(), reader.get(), nullptr, kMiB), kPageSize);
  append_data(writer, data);
  std::string buffer(kPageSize, '\0');
  EXPECT_EQ(run_aio(IOCB_CMD_PREAD, reader, buffer.data(), kPageSize, 2 * kPageSize), kPageSize);
  EXPECT_TRUE(is_same_data(buffer, data));

  void* mapping = ::mmap(nullptr, 4 * kPageSize, PROT_READ, MAP_PRIVATE, reader.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  append_data(writer, data);
  // Fails with EFAULT where a load would raise SIGBUS.
  EXPECT_EQ(::write(target.get(), static_cast<char*>(mapping) + (3 * kPageSize), kPageSize),
            kPageSize);
  ::munmap(mapping, 4 * kPageSize);
  EXPECT_TRUE(is_same_data(read_all(target), data + data + data));
}

TEST_F(OpenFileTest, CopyFailsInsteadOfEndingEarlyAfterTheDaemonHasStopped) {
  ASSERT_TRUE(start_cluster(2));
  const FileDescriptor writer = open_on_node(0, O_WRONLY | O_APPEND);
  const FileDescriptor reader = open_on_node(1, O_RDONLY);
  ASSERT_SYSCALL(::kill(get_status(1).at("pid").get<pid_t>(), SIGTERM));
  ASSERT_TRUE(wait_for_members(0, 1));
  append_data(writer, "data");
  const FileDescriptor target(::memfd_create("copy", MFD_CLOEXEC));
  EXPECT_EQ(::sendfile(target.get(), reader.get(), nullptr, kMiB), -1);
}

TEST_F(OpenFileTest, AlternatingAppendsHaveExactPositionsAcrossUpgrades) {
  ASSERT_TRUE(start_cluster(3));
  const std::array files{open_on_node(0, O_WRONLY | O_APPEND), open_on_node(1, O_RDWR | O_APPEND),
                         open_on_node(2, O_WRONLY)};
  std::string expected;
  for (size_t serial = 0; serial < 90; ++serial) {
    const size_t index = serial % files.size();
    const std::string record = fmt::format("{:9}\n", serial);
    expected += record;
    const FileDescriptor& file = files.at(index);
    ASSERT_EQ(index == 2 ? append_with_flag(file, record) : append_data(file, record),
              expected.size());
    if (serial % 28 == 27) {
      ASSERT_TRUE(has_succeeded(run_rollfs(fmt::format(
          "upgrade node '{}' --binary '{}'", get_path(index).string(), ROLLFS_EXECUTABLE))));
    }
  }
  EXPECT_TRUE(is_same_data(read_file(get_path(0, "file")), expected));
}

TEST_F(OpenFileTest, WriteWithNoAppendFlagKeepsItsOffset) {
  constexpr int kNoAppend = 0x20;  // RWF_NOAPPEND
  ASSERT_TRUE(start_cluster(2));
  const FileDescriptor local = open_on_node(0, O_RDWR | O_APPEND);
  const FileDescriptor remote = open_on_node(1, O_WRONLY | O_APPEND);
  std::string data = "X";
  const iovec buffer{data.data(), data.size()};
  append_data(local, "aaa");
  if (::pwritev2(local.get(), &buffer, 1, 1, kNoAppend) < 0 && errno == EOPNOTSUPP) {
    GTEST_SKIP() << "RWF_NOAPPEND needs Linux 6.9";
  }
  append_data(remote, "bbb");
  EXPECT_EQ(::pwritev2(local.get(), &buffer, 1, 4, kNoAppend), 1);
  EXPECT_EQ(::pwritev2(local.get(), &buffer, 1, 7, kNoAppend), 1);
  EXPECT_EQ(append_data(local, "c"), 9);
  EXPECT_EQ(read_all(local), std::string("aXabXb\0Xc", 9));

  EXPECT_EQ(run_aio(IOCB_CMD_PWRITE, local, "A", 1, 0, kNoAppend), 1);
  EXPECT_EQ(read_all(local), std::string("AXabXb\0Xc", 9));
  if (IoRing ring; ring.is_available() && is_kernel_at_least("6.12")) {
    EXPECT_EQ(ring.run_transfer(IORING_OP_WRITE, local, "U", 1, 2, kNoAppend), 1);
    EXPECT_EQ(ring.run_transfer(IORING_OP_WRITE, local, "W", 1, 3, kNoAppend, IOSQE_ASYNC), 1);
    EXPECT_EQ(ring.run_transfer(IORING_OP_WRITE, local, "d", 1, 2), 1);
    EXPECT_EQ(read_all(local), std::string("AXUWXb\0Xcd", 10));
  }
}

TEST_F(OpenFileTest, AppendsFollowARemoteTruncationOfAnUnlinkedFile) {
  ASSERT_TRUE(start_cluster(2));
  const FileDescriptor appender = open_on_node(0, O_WRONLY | O_APPEND);
  const FileDescriptor writer = open_on_node(0, O_WRONLY);
  const FileDescriptor rotator = open_on_node(1, O_RDWR);
  if (::geteuid() == 0) {  // Others reach a file only by its path.
    ASSERT_SYSCALL(::unlink(get_path(1, "file").c_str()));
  }
  EXPECT_EQ(append_data(appender, "first record"), 12);
  ASSERT_SYSCALL(::ftruncate(rotator.get(), 0));
  EXPECT_EQ(append_data(appender, "second"), 6);
  ASSERT_SYSCALL(::ftruncate(rotator.get(), 3));
  EXPECT_EQ(append_with_flag(writer, "third"), 8);
  EXPECT_EQ(read_all(rotator), "secthird");
}

TEST_F(OpenFileTest, ConcurrentResizesLeaveEveryKernelWithTheFinalSize) {
  ASSERT_TRUE(start_cluster(3));
  const std::array files{open_on_node(0, O_RDWR), open_on_node(1, O_WRONLY | O_APPEND),
                         open_on_node(2, O_RDWR | O_APPEND)};
  for (size_t round = 0; round < 100; ++round) {
    std::vector<std::future<void>> calls;
    calls.reserve(files.size());
    for (size_t index = 0; index < files.size(); ++index) {
      calls.push_back(std::async(std::launch::async, [&file = files.at(index), index, round] {
        if ((round >> index) % 2 == 0) {
          write_at(file, round, "record");
        } else {
          ASSERT_SYSCALL(::ftruncate(file.get(), static_cast<off_t>((round * (index + 7)) % 50)));
        }
      }));
    }
    std::ranges::for_each(calls, &std::future<void>::get);
    const size_t size = read_at(files.front(), 0, kMiB).size();
    for (const FileDescriptor& file : files) {
      ASSERT_GE(get_cached_size(file), size) << "round " << round;
      // A write that overlaps a truncation raises the size after its reply.
      ASSERT_TRUE(wait_until([&] { return get_cached_size(file) == size; }, kRecoveryTimeout));
    }
  }
}

// The kernel of a node that is stopped cannot learn the size, and sends it as the offset.
TEST_F(OpenFileTest, CallsOfAFencedNodeDestroyNoDataOfOthers) {
  ASSERT_TRUE(start_cluster(3));
  const FileDescriptor appender = open_on_node(2, O_WRONLY);
  const FileDescriptor direct = open_file(get_path(2, "direct"), O_WRONLY | O_CREAT | O_DIRECT);
  const std::array remote_files{open_on_node(0, O_RDWR), open_file(get_path(0, "direct"), O_RDWR)};
  ASSERT_TRUE(apply_node_action(2, "pause"));
  for (const FileDescriptor& file : remote_files) {
    write_at(file, 0, "remote");
  }
  auto append = std::async(std::launch::async, [&] { append_with_flag(appender, " append"); });
  auto failed_write = std::async(std::launch::async, [&] {
    void* unreadable = ::mmap(nullptr, kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    EXPECT_EQ(run_aio(IOCB_CMD_PWRITE, direct, unreadable, kPageSize, kMiB), -EFAULT);
    ::munmap(unreadable, kPageSize);
  });
  ASSERT_TRUE(apply_node_action(2, "resume"));
  append.get();
  failed_write.get();
  EXPECT_EQ(read_all(remote_files[0]), "remote append");
  EXPECT_EQ(read_all(remote_files[1]), "remote");
  ASSERT_SYSCALL(::ftruncate(direct.get(), 0));
  EXPECT_EQ(read_all(remote_files[1]), "");
}

TEST_F(OpenFileTest, RejoinedNodeHasTheSizesBeforeItServes) {
  constexpr size_t kFileCount = 200;
  ASSERT_TRUE(start_cluster(3));
  std::vector<FileDescriptor> readers;
  readers.reserve(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    readers.push_back(open_file(get_path(2, std::to_string(index)), O_RDONLY | O_CREAT));
    write_file(get_path(0, std::to_string(index)), "");
  }
  ASSERT_TRUE(apply_node_action(2, "pause"));
  for (size_t index = 0; index < kFileCount; ++index) {
    write_file(get_path(0, std::to_string(index)), "remote");
  }
  ASSERT_TRUE(apply_node_action(2, "resume"));
  struct statfs usage{};
  ASSERT_SYSCALL(::statfs(get_path(2).c_str(), &usage));  // Waits for the rejoin.
  EXPECT_GE(get_cached_size(*std::ranges::min_element(readers, {}, get_cached_size)), 6);
  while (readers.size() > kFileCount / 2) {
    const FileDescriptor writer =
        open_file(get_path(2, std::to_string(readers.size() - 1)), O_WRONLY | O_APPEND);
    EXPECT_EQ(get_cached_size(writer), 6);
    EXPECT_EQ(::write(writer.get(), "!", 1), 1);
    EXPECT_EQ(::lseek(writer.get(), 0, SEEK_CUR), 7);
    readers.pop_back();
  }
  const FileDescriptor target(::memfd_create("copy", MFD_CLOEXEC));
  for (const FileDescriptor& reader : readers) {
    EXPECT_EQ(::sendfile(target.get(), reader.get(), nullptr, kMiB), 6);
    EXPECT_EQ(get_cached_size(reader), 6);
  }
}

TEST_F(OpenFileTest, RunningProgramAndOpenWriterExcludeEachOther) {
  ASSERT_TRUE(start_cluster(2));
  FileDescriptor writer = open_file(get_path(0, "sleep"), O_WRONLY | O_CREAT, 0755);
  const std::string program = read_file("/bin/sleep");
  write_at(writer, 0, program);
  EXPECT_EQ(RunningProgram(get_path(1, "sleep")).get_error_code(), ETXTBSY);
  writer = {};
  {
    const RunningProgram running(get_path(1, "sleep"));
    ASSERT_EQ(running.get_error_code(), 0);
    EXPECT_EQ(get_open_error(get_path(0, "sleep"), O_WRONLY | O_TRUNC), ETXTBSY);
    EXPECT_ERRNO(ETXTBSY, ::truncate(get_path(0, "sleep").c_str(), 0));
    EXPECT_TRUE(is_same_data(read_file(get_path(0, "sleep")), program));
    EXPECT_EQ(RunningProgram(get_path(0, "sleep")).get_error_code(), 0);
  }
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(get_open_error(get_path(0, "sleep"), O_WRONLY), 0);
    EXPECT_EQ(RunningProgram(get_path(1, "sleep")).get_error_code(), 0);
  }
}

}  // namespace
}  // namespace rollfs
