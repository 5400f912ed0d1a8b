#include <sys/wait.h>

#include "fuse/host/thread_status.h"
#include "fuse/mounted_session.h"
#include "fuse/state/write_back_barrier.h"
#include "support/shared_mapping.h"

namespace rollfs {
namespace {

constexpr size_t kWritablePageSize = 8 * kMiB;

// munmap() would wait for the write-back with the address space locked, which the session shares.
void store_and_unmap(const FileDescriptor& file, size_t offset, std::string_view text) {
  const SharedMapping mapping(file, offset + text.size());
  mapping.store_text(offset, text);
  EXPECT_EQ(mapping.synchronize(), 0);
}

class PageWriterTest : public MountedSession {
 protected:
  void SetUp() override {
    if (!can_map_shared()) {
      GTEST_SKIP() << "MAP_SHARED requires Linux 6.6";
    }
    MountedSession::SetUp();
  }

  [[nodiscard]] SessionOptions get_options() const override {
    return {.max_writable_page_size = kWritablePageSize, .forces_write_back_barrier = true};
  }

  void rejoin_cluster(const std::vector<InodeId>& lost_files) {
    call_on_loop([&] {
      session_->detach_filesystem(lost_files);
      filesystem_.reset_references();
    });
    await_on_loop([&] { return session_->attach_filesystem(filesystem_); });
  }

  int rename_file(const std::string& source, const std::string& target, unsigned flags = 0) {
    return get_errno(
        ::renameat2(AT_FDCWD, get_path(source).c_str(), AT_FDCWD, get_path(target).c_str(), flags));
  }
};

TEST_F(PageWriterTest, RecalledFileStaysPinnedUntilItsStoresAreWritten) {
  const InodeId id = create_remotely("file", "....");
  const auto is_pinned = [&] { return filesystem_.get_file("file").is_pinned; };
  const SharedMapping mapping(open_file("file"), 4);
  mapping.store_text(0, "a");
  start_blocked_call("write", [&] { call_on_loop([&] { session_->recall_file(id); }); }).get();
  EXPECT_TRUE(call_on_loop(is_pinned));
  unblock_calls();
  EXPECT_TRUE(wait_on_loop([&] { return !is_pinned(); }));
  EXPECT_EQ(read_remotely("file"), "a...");
  EXPECT_GT(get_request_count(FUSE_NOTIFY_REPLY), 0);  // The marker of the barrier.
  call_on_loop([&] { filesystem_.get_file("file").data[1] = 'b'; });
  EXPECT_EQ(mapping.load_text(0, 4), "ab..");
}

// munmap() waits for the pages that are under write-back, as sync_file_range() does.
TEST_F(PageWriterTest, FlushKeepsOnePageUnderWriteBackUntilItsSingleWrite) {
  if (has_copied_write_backs()) {
    GTEST_SKIP() << "requires Linux 6.16";
  }
  const std::string expected(64 * kKiB, 'a');
  const InodeId id = create_remotely("file", std::string(expected.size(), '.'));
  const FileDescriptor file = open_file("file");
  const SharedMapping mapping(file, expected.size());
  mapping.store_text(0, expected);
  start_blocked_call("write", [&] { call_on_loop([&] { session_->recall_file(id); }); }).get();
  auto data = std::async(std::launch::async, [&] {
    EXPECT_EQ(::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT), 0);
    return read_remotely("file");
  });
  EXPECT_EQ(data.wait_for(100ms), std::future_status::timeout);
  unblock_calls();
  EXPECT_TRUE(data.get() == expected);
  EXPECT_EQ(call_on_loop([&] { return filesystem_.get_call_count("write"); }), 1);
}

TEST_F(PageWriterTest, ReadOnlyMappingPinsNothing) {
  create_remotely("file", "....");
  void* address = ::mmap(nullptr, 4, PROT_READ, MAP_SHARED, open_file("file", O_RDONLY).get(), 0);
  ASSERT_NE(address, MAP_FAILED);
  EXPECT_EQ(*static_cast<const char*>(address), '.');
  EXPECT_FALSE(call_on_loop([&] { return filesystem_.get_file("file").is_pinned; }));
  ::munmap(address, 4);
}

TEST_F(PageWriterTest, LastWritableDescriptorUnpinsTheFile) {
  create_remotely("file", "....");
  store_and_unmap(open_file("file"), 0, "a");
  EXPECT_TRUE(wait_on_loop([&] { return !filesystem_.get_file("file").is_pinned; }));
  EXPECT_EQ(read_remotely("file"), "a...");
}

// A lease expiry answers the write-back before its outcome is known.
TEST_F(PageWriterTest, CloseWaitsForTheStoresAndReportsTheirLoss) {
  create_remotely("file", "....");
  const int descriptor = ::open(get_path("file").c_str(), O_RDWR | O_CLOEXEC);
  const SharedMapping mapping(open_file("file"), 4);
  mapping.store_text(0, "a");
  start_blocked_call("write", [&] { set_lease_expiry({}); }).get();
  const uint64_t flush_count = get_request_count(FUSE_FLUSH);
  auto error = std::async(std::launch::async, [&] { return get_errno(::close(descriptor)); });
  EXPECT_TRUE(wait_until([&] { return get_request_count(FUSE_FLUSH) > flush_count; }));
  call_on_loop([&] { session_->detach_filesystem({}); });
  EXPECT_EQ(error.get(), EIO);
  unblock_calls();
  call_on_loop([&] { filesystem_.reset_references(); });
  set_lease_expiry(TimePoint::max());
  await_on_loop([&] { return session_->attach_filesystem(filesystem_); });
}

TEST_F(PageWriterTest, RevocationDoesNotWaitForATruncation) {
  const InodeId id = create_remotely("file", "....");
  const FileDescriptor file = open_file("file");
  const SharedMapping mapping(file, 4);
  mapping.store_text(0, "aaaa");
  auto truncation =
      start_blocked_call("set_attributes", [&] { return get_errno(::ftruncate(file.get(), 2)); });
  await_on_loop([&] { return session_->invalidate_pages(id); });
  unblock_calls();
  EXPECT_EQ(truncation.get(), 0);
  EXPECT_EQ(mapping.synchronize(), 0);
  EXPECT_EQ(read_remotely("file"), "aa");
}

TEST_F(PageWriterTest, FirstWritableOpenWaitsForACopyThatDiscardsPages) {
  create_remotely("source", "cc");
  create_remotely("target", "....");
  const FileDescriptor source = open_file("source", O_RDONLY);
  const FileDescriptor target = open_file("target", O_WRONLY);
  auto copy = start_blocked_call("write", [&] {
    return ::copy_file_range(source.get(), nullptr, target.get(), nullptr, 2, 0);
  });
  auto file = std::async(std::launch::async, [&] { return open_file("target"); });
  const auto is_open = [&] { return file.wait_for(0s) == std::future_status::ready; };
  EXPECT_TRUE(
      wait_until([&] { return is_open() || get_probe_count("fuse.open_waited_for_copy") > 1; }));
  EXPECT_FALSE(is_open());
  unblock_calls();
  store_and_unmap(file.get(), 3, "s");
  EXPECT_EQ(copy.get(), 2);
  EXPECT_EQ(read_text(open_file("target")), "cc.s");
}

TEST_F(PageWriterTest, OnlyASleepOnAPageCountsAsAWaitForItsLock) {
  create_remotely("file", "....");
  const FileDescriptor file = open_file("file", O_RDONLY);
  const PrivateMapping mapping(file, 4);
  call_on_loop([&] { filesystem_.block_calls("read"); });
  const pid_t child = ::fork();
  if (child == 0) {
    std::ignore = mapping.read_byte(0);
    ::_exit(::pause());
  }
  EXPECT_TRUE(wait_until([&] { return may_wait_for_page_lock(child); }));
  unblock_calls();
  EXPECT_TRUE(wait_until([&] { return read_blocked_system_call(child).has_value(); }));
  EXPECT_EQ(may_wait_for_page_lock(child), !std::filesystem::exists("/proc/self/wchan"));
  ::kill(child, SIGKILL);
  EXPECT_EQ(::waitpid(child, nullptr, 0), child);
}

TEST_F(PageWriterTest, LeaseExpiryKeepsStores) {
  create_remotely("file", "....");
  const SharedMapping mapping(open_file("file"), 4);
  mapping.store_text(0, "a");
  set_lease_expiry({});
  EXPECT_TRUE(wait_until([&] { return get_request_count(FUSE_WRITE) > 0; }));
  set_lease_expiry(TimePoint::max());
  EXPECT_EQ(mapping.synchronize(), 0);
  EXPECT_EQ(read_remotely("file"), "a...");
}

TEST_F(PageWriterTest, RejoinReportsLostStoresOnceToEachDescriptor) {
  create_remotely("file", "....");
  const FileDescriptor other_file = open_file("file");
  const SharedMapping mapping(open_file("file"), 4);
  mapping.store_text(0, "a");
  rejoin_cluster({});
  EXPECT_EQ(mapping.synchronize(), EIO);
  EXPECT_EQ(mapping.synchronize(), 0);
  EXPECT_EQ(get_errno(::fsync(other_file.get())), EIO);
  EXPECT_EQ(get_errno(::fsync(open_file("file").get())), 0);
  EXPECT_EQ(read_remotely("file"), "....");
}

TEST_F(PageWriterTest, RenameAndLinkFollowTheStores) {
  create_remotely("file", "..");
  const SharedMapping mapping(open_file("file"), 2);
  mapping.store_text(0, "r");
  ASSERT_EQ(rename_file("file", "frame"), 0);
  EXPECT_EQ(read_remotely("frame"), "r.");
  mapping.store_text(1, "l");
  ASSERT_EQ(::link(get_path("frame").c_str(), get_path("link").c_str()), 0);
  EXPECT_EQ(read_remotely("link"), "rl");
}

TEST_F(PageWriterTest, LostWritesFailEachPublicationUntilAnFsyncOrATruncation) {
  const std::vector ids{create_remotely("open"), create_remotely("unknown_to_kernel"),
                        create_remotely("rewritten")};
  create_remotely("intact");
  const FileDescriptor file = open_file("open");
  rejoin_cluster(ids);
  EXPECT_EQ(get_errno(::close(::dup(file.get()))), EIO);
  for (const std::string name : {"open", "unknown_to_kernel", "rewritten"}) {
    EXPECT_EQ(rename_file(name, "frame"), EIO) << name;
    EXPECT_EQ(rename_file("intact", name, RENAME_EXCHANGE), EIO) << name;
    EXPECT_EQ(get_errno(::link(get_path(name).c_str(), get_path("link").c_str())), EIO) << name;
    if (name == "rewritten") {
      EXPECT_EQ(::truncate(get_path(name).c_str(), 0), 0);
    } else {
      EXPECT_EQ(get_errno(::fsync(open_file(name).get())), EIO) << name;
    }
    EXPECT_EQ(get_errno(::fsync(open_file(name).get())), 0) << name;
    EXPECT_EQ(rename_file(name, name + ".done"), 0) << name;
  }
}

TEST_F(PageWriterTest, ReadsIntoAMappingLargerThanTheLimitOfWritablePages) {
  constexpr size_t kSize = 4 * kWritablePageSize;
  const std::string expected(kSize, 'a');
  create_remotely("source", expected);
  create_remotely("target", std::string(kSize, '.'));
  const SharedMapping mapping(open_file("target"), kSize);
  const FileDescriptor source = open_file("source");
  // The first request then reaches the limit while it pins its buffer.
  EXPECT_EQ(mapping.load_text(kSize / 2, kWritablePageSize - (kMiB / 2)).find('a'),
            std::string::npos);
  // In a process, because read() holds the memory map lock that the session needs to start threads.
  const pid_t child = ::fork();
  if (child == 0) {
    ::_exit(::read(source.get(), mapping.get_address(), kSize) == kSize ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(mapping.synchronize(), 0);
  EXPECT_TRUE(read_remotely("target") == expected);
  EXPECT_GT(get_probe_count("fuse.writable_pages_evicted"), 0);
}

}  // namespace
}  // namespace rollfs
