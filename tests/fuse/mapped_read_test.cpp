// Reads whose buffer is a shared mapping of a file on the same mount.
#include <sys/resource.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include "fuse/host/read_destination.h"
#include "fuse/mounted_session.h"
#include "fuse/protocol/kernel_release.h"
#include "node/mount_table.h"
#include "support/async_io.h"
#include "support/shared_mapping.h"

namespace rollfs {
namespace {

class MappedReadTest : public MountedSession {
 protected:
  using ReadFunction = std::function<int64_t(const FileDescriptor& source, char* buffer)>;

  void SetUp() override {
    if (!can_map_shared()) {
      GTEST_SKIP() << "MAP_SHARED requires Linux 6.6";
    }
    MountedSession::SetUp();
  }

  // `read` reads 3 bytes at offset 1. Its buffer is dropped from the page cache while it waits.
  void check_read_during_invalidation(const ReadFunction& read) {
    const InodeId id = create_remotely("target", "......");
    const SharedMapping mapping(open_file("target"), 6);
    const FileDescriptor source = open_file("source");
    mapping.store_text(0, "s");
    auto size = start_blocked_call("read", [&] { return read(source, mapping.get_address() + 2); });
    await_on_loop([&] { return session_->invalidate_pages(id); });
    unblock_calls();
    EXPECT_EQ(size.get(), 3);
    EXPECT_EQ(mapping.load_text(0, 6), "s.bcd.");
    EXPECT_EQ(mapping.synchronize(), 0);
    EXPECT_EQ(read_remotely("target"), "s.bcd.");
  }
};

TEST_F(MappedReadTest, ReadIntoAMappingSurvivesAnInvalidation) {
  create_remotely("source", "abcdef");
  const InodeId id = create_remotely("target", "......");
  const SharedMapping mapping(open_file("target"), 6);
  mapping.store_text(1, "ss");
  const FileDescriptor source = open_file("source");
  ASSERT_EQ(::lseek(source.get(), 1, SEEK_SET), 1);
  auto size = start_blocked_call(
      "read", [&] { return ::read(source.get(), mapping.get_address() + 2, 9); });
  await_on_loop([&] { return session_->invalidate_pages(id); });
  call_on_loop([&] { filesystem_.get_file("target").data[0] = 'r'; });
  unblock_calls();
  EXPECT_EQ(size.get(), 5);
  EXPECT_EQ(mapping.load_text(0, 6), "rsbcde");
  EXPECT_EQ(mapping.synchronize(), 0);
  EXPECT_EQ(read_remotely("target"), "rsbcde");
}

// The kernel itself drops the pages in mmap().
TEST_F(MappedReadTest, VectoredReadIntoAMappingSurvivesAnotherMmap) {
  create_remotely("source", "abcdefg");
  create_remotely("target", "......");
  const SharedMapping mapping(open_file("target"), 6);
  mapping.store_text(2, "s");
  const FileDescriptor source = open_file("source");
  std::string text = "..";
  const std::array buffers{iovec{mapping.get_address() + 4, 2}, iovec{text.data(), 2},
                           iovec{mapping.get_address(), 2}};
  auto size = start_blocked_call(
      "read", [&] { return ::preadv(source.get(), buffers.data(), buffers.size(), 1); });
  // mmap() waits for the write-back with the address space locked, which the session shares.
  const FileDescriptor target = open_file("target");
  const pid_t child = ::fork();
  if (child == 0) {
    const SharedMapping other_mapping(target, 6);
    ::_exit(0);
  }
  int status = -1;
  EXPECT_EQ(::waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  unblock_calls();
  EXPECT_EQ(size.get(), 6);
  EXPECT_EQ(text, "de");
  EXPECT_EQ(mapping.load_text(0, 6), "fgs.bc");
}

// Inode numbers of another filesystem must not select files of this one.
TEST_F(MappedReadTest, ReadHasNoDestinationOnAnotherFilesystem) {
  create_remotely("source", "abcdef");
  const FileDescriptor source = open_file("source");
  const FileDescriptor other(::memfd_create("other", MFD_CLOEXEC));
  ASSERT_EQ(::ftruncate(other.get(), 6), 0);
  const SharedMapping mapping(other, 6);
  std::atomic<pid_t> thread_id;
  auto size = start_blocked_call("read", [&] {
    thread_id = ::gettid();
    return ::pread(source.get(), mapping.get_address(), 6, 0);
  });
  EXPECT_EQ(::dup2(other.get(), source.get()), source.get());
  struct stat attributes{};
  EXPECT_EQ(::fstat(other.get(), &attributes), 0);
  BlockedTransfer read{.thread_id = thread_id, .inode_number = attributes.st_ino, .size = 6};
  read.device_number = attributes.st_dev;
  EXPECT_THAT(find_read_destinations(read, 6), testing::Optional(testing::SizeIs(1)));
  read.device_number = get_device_number(get_path(""));
  EXPECT_THAT(find_read_destinations(read, 6), testing::Optional(testing::IsEmpty()));
  unblock_calls();
  EXPECT_EQ(size.get(), 6);
}

TEST_F(MappedReadTest, AioReadSurvivesAnInvalidation) {
  create_remotely("source", "abcdef");
  check_read_during_invalidation([](const FileDescriptor& source, char* buffer) {
    return run_aio(IOCB_CMD_PREAD, source, buffer, 3, 1);
  });
}

// The parameter is the flags of the submission.
class MappedRingReadTest : public MappedReadTest, public testing::WithParamInterface<uint8_t> {
 protected:
  void SetUp() override {
    if (!ring_.is_available() || !is_kernel_at_least("6.12")) {
      GTEST_SKIP() << "requires io_uring and Linux 6.12";
    }
    MappedReadTest::SetUp();
    if (!IsSkipped()) {
      create_remotely("source", "abcdef");
    }
  }

  Task<> release_one_read() {
    filesystem_.unblock_calls();
    co_await yield_to_loop();
    filesystem_.block_calls("read");
  }

  IoRing ring_;
};

TEST_P(MappedRingReadTest, SurvivesAnInvalidation) {
  check_read_during_invalidation([&](const FileDescriptor& source, char* buffer) {
    return ring_.run_transfer(IORING_OP_READ, source, buffer, 3, 1, 0, GetParam());
  });
  EXPECT_EQ(get_probe_count("fuse.mapped_read_refused"), 0);
}

TEST_P(MappedRingReadTest, VectoredReadSurvivesAnInvalidation) {
  check_read_during_invalidation([&](const FileDescriptor& source, char* buffer) {
    const iovec vector{buffer, 3};
    return ring_.run_transfer(IORING_OP_READV, source, &vector, 1, 1, 0, GetParam());
  });
}

TEST_P(MappedRingReadTest, FinishedSubmissionOfTheSameRangeGetsNoData) {
  create_remotely("other", "...");
  const SharedMapping other(open_file("other"), 3);
  const FileDescriptor first_source = open_file("source");
  other.store_text(0, "s");
  ASSERT_EQ(ring_.run_transfer(IORING_OP_READ, first_source, other.get_address(), 3, 1), 3);
  other.store_text(0, "new");
  check_read_during_invalidation([&](const FileDescriptor& source, char* buffer) {
    return ring_.run_transfer(IORING_OP_READ, source, buffer, 3, 1, 0, GetParam());
  });
  EXPECT_EQ(other.load_text(0, 3), "new");
  EXPECT_EQ(other.synchronize(), 0);
}

// The kernel splits each read into two requests, and a failure of the second would misplace data.
TEST_P(MappedRingReadTest, SecondRequestOfARepeatedRangeSurvivesAnInvalidation) {
  constexpr size_t kSize = kMiB + 4;
  create_remotely("large", std::string(kMiB, 'a') + "tail");
  const InodeId id = create_remotely("target", std::string(kSize, '.'));
  const SharedMapping mapping(open_file("target"), kSize);
  const FileDescriptor source = open_file("large");
  const FileDescriptor memory(::memfd_create("other", MFD_CLOEXEC));
  ASSERT_EQ(::ftruncate(memory.get(), kSize), 0);
  const SharedMapping other(memory, kSize);
  mapping.store_text(0, std::string(kSize, 's'));
  ASSERT_EQ(ring_.run_transfer(IORING_OP_READ, source, other.get_address(), kSize, 0), kSize);
  auto size = start_blocked_call("read", [&] {
    return ring_.run_transfer(IORING_OP_READ, source, mapping.get_address(), kSize, 0, 0,
                              GetParam());
  });
  await_on_loop([&] { return release_one_read(); });
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_blocked_call_count() > 0; }));
  await_on_loop([&] { return session_->invalidate_pages(id); });
  unblock_calls();
  EXPECT_EQ(size.get(), kSize);
  EXPECT_EQ(mapping.synchronize(), 0);
  EXPECT_EQ(read_remotely("target").substr(kMiB - 1), "atail");
}

INSTANTIATE_TEST_SUITE_P(InlineAndOnAWorker, MappedRingReadTest, testing::Values(0, IOSQE_ASYNC));

class CopiedWriteBackTest : public MappedReadTest {
 protected:
  [[nodiscard]] SessionOptions get_options() const override {
    return {.forces_write_back_barrier = true};
  }
};

// Such a kernel can drop the buffer before the session has read any write-back.
TEST_F(CopiedWriteBackTest, ReadIntoAMappingReachesTheFileBeforeItsReply) {
  create_remotely("source", "abc");
  create_remotely("target", "...");
  const SharedMapping mapping(open_file("target"), 3);
  const FileDescriptor source = open_file("source");
  mapping.store_text(0, "s");
  EXPECT_EQ(::read(source.get(), mapping.get_address() + 1, 2), 2);
  EXPECT_EQ(read_remotely("target"), "sab");
}

// No page is watched on such a kernel.
TEST_F(CopiedWriteBackTest, DropOfDirtyPagesFailsMsyncOnlyAfterADirectRead) {
  const std::string data(16 * kKiB, 's');
  const InodeId id = create_remotely("target", data);
  const FileDescriptor target = open_file("target");
  const SharedMapping mapping(target, data.size());
  mapping.store_text(0, data);
  await_on_loop([&] { return session_->invalidate_pages(id); });
  EXPECT_EQ(mapping.synchronize(), 0);

  const FileDescriptor source(::open("/proc/self/exe", O_RDONLY | O_DIRECT | O_CLOEXEC));
  const auto count_read_blocks = [] {
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    return usage.ru_inblock;  // NOLINT(*-union-access)
  };
  const int64_t block_count = count_read_blocks();
  if (::read(source.get(), mapping.get_address(), data.size()) <= 0 ||
      count_read_blocks() == block_count) {
    GTEST_SKIP() << "the test program is not on a disk with O_DIRECT";
  }
  mapping.store_text(0, data);
  EXPECT_EQ(mapping.synchronize(), 0);
  mapping.store_text(0, data);
  // mmap() waits for the write-back with the address space locked, which the session shares.
  const pid_t child = ::fork();
  if (child == 0) {
    const SharedMapping other_mapping(target, data.size());
    ::_exit(0);
  }
  EXPECT_EQ(::waitpid(child, nullptr, 0), child);
  EXPECT_EQ(mapping.synchronize(), EIO);
  EXPECT_EQ(mapping.synchronize(), 0);
}

}  // namespace
}  // namespace rollfs
