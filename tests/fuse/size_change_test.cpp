// Changes of the cached size beside cached pages and unanswered requests.
#include <linux/capability.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>

#include "fuse/host/inode_opener.h"
#include "fuse/host/process_files.h"
#include "fuse/mounted_session.h"
#include "node/mount_table.h"

namespace rollfs {
namespace {

uint64_t get_cached_size(const FileDescriptor& file) {
  return get_cached_status(fmt::format("/proc/self/fd/{}", file.get())).size;
}

class SizeChangeTest : public MountedSession {
 protected:
  std::future<std::string> start_blocked_copy(const FileDescriptor& file) {
    return start_blocked_call("read", [&file] {
      const FileDescriptor copy(::memfd_create("copy", MFD_CLOEXEC));
      const int error = get_errno(::sendfile(copy.get(), file.get(), nullptr, 100));
      return error == 0 ? read_text(copy) : ::strerrorname_np(error);
    });
  }

  void change_remotely(InodeId id, const std::string& data) {
    call_on_loop([&] {
      session_->invalidate_attributes(id);
      filesystem_.get_file("log").data = data;
    });
  }
};

// The thread that lowers the size waits for the page.
TEST_F(SizeChangeTest, StatLeavesTheLoweringToTheWorker) {
  const InodeId id = create_remotely("log", "header:old record");
  const FileDescriptor file = open_file("log", O_RDONLY);
  auto copy = start_blocked_copy(file);
  change_remotely(id, "header:");
  auto size = std::async(std::launch::async, [&] { return get_status(file).st_size; });
  EXPECT_TRUE(wait_until([&] { return size.wait_for(0s) == std::future_status::ready; }));
  unblock_calls();
  EXPECT_EQ(size.get(), 7);
  EXPECT_EQ(copy.get(), "header:");
}

// The remote change ignores the pin, as it does after an eviction.
TEST_F(SizeChangeTest, PageGetsNoDataThatAWaitingTruncationWouldZero) {
  const InodeId id = create_remotely("log", "header:old record");
  const FileDescriptor reader = open_file("log", O_RDONLY);
  const FileDescriptor writer = open_file("log", O_WRONLY);
  auto copy = start_blocked_copy(reader);
  auto truncation = std::async(std::launch::async, [&] { return ::ftruncate(writer.get(), 7); });
  EXPECT_TRUE(wait_on_loop([&] {
    return filesystem_.get_call_count("set_attributes") == 1 && session_->get_backlog().count == 1;
  }));
  change_remotely(id, "header:new");
  unblock_calls();
  EXPECT_EQ(truncation.get(), 0);
  EXPECT_THAT(copy.get(), testing::AnyOf("header:", "header:new", "EIO"));
  EXPECT_GT(get_probe_count("fuse.page_read_failed_for_caller"), 0);
}

TEST_F(SizeChangeTest, RaiseDropsTheOldLastPage) {
  const InodeId id = create_remotely("log", "header:");
  const FileDescriptor file = open_file("log", O_RDONLY);
  const PrivateMapping mapping(file, 10);
  EXPECT_EQ(mapping.read_byte(7), 0);
  change_remotely(id, "header:new");
  await_on_loop([&] { return session_->update_size(id, 10, /*may_have_shrunk=*/false); });
  EXPECT_EQ(mapping.read_byte(7), 'n');
}

// The first lowering is still waiting for the cluster when the second update arrives.
TEST_F(SizeChangeTest, ShrinkIsAcknowledgedOnlyWithTheNewSize) {
  const InodeId id = create_remotely("log", "header:old record");
  const FileDescriptor file = open_file("log", O_WRONLY);
  change_remotely(id, "header:");
  auto size = start_blocked_call("get_attributes", [&] {
    await_on_loop([&] { return session_->update_size(id, 7, /*may_have_shrunk=*/true); });
    return get_cached_size(file);
  });
  await_on_loop([&] { return session_->update_size(id, 7, /*may_have_shrunk=*/false); });
  EXPECT_EQ(size.wait_for(50ms), std::future_status::timeout);
  unblock_calls();
  EXPECT_EQ(size.get(), 7);
}

// The holder of that lock can be an unlink() that waits for the worker's lock on the file.
TEST_F(SizeChangeTest, NewFileGetsItsSizeBackWhileItsDirectoryIsLocked) {
  create_remotely("other");
  const FileDescriptor file = open_file("new", O_RDWR | O_CREAT);
  auto removal = start_blocked_call("unlink", [&] { return ::unlink(get_path("other").c_str()); });
  set_lease_expiry({});
  EXPECT_TRUE(wait_until([&] { return get_cached_size(file) > kMaxFileSize; }));
  set_lease_expiry(TimePoint::max());
  EXPECT_TRUE(wait_until([&] { return get_cached_size(file) == 0; }));
  unblock_calls();
  EXPECT_EQ(removal.get(), 0);
}

TEST_F(SizeChangeTest, WorkerReachesAnOpenFileWithoutAHandleOrAPath) {
  const InodeId id = create_remotely("log", "header:");
  const FileDescriptor file = open_file("log");
  InodeOpener opener(get_device_number(get_path("")), get_path(""));
  std::shared_ptr<const OpenedInode> inode;
  std::thread([&] {
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, 2> capabilities{};
    ASSERT_EQ(::syscall(SYS_capset, &header, capabilities.data()), 0);
    inode = opener.open_inode({.id = id, .path = "/previous-name", .is_open = true},
                              [](JobStage /*stage*/) {});
  }).join();
  ASSERT_NE(inode, nullptr);
  EXPECT_EQ(get_cached_size(inode->descriptor), 7);
}

// The kernel has no inode with the node ID 0. Only a scan of all descriptors would find the file.
TEST_F(SizeChangeTest, WorkerScansNoDescriptorsForAnEvictedInode) {
  if (::geteuid() != 0) {
    GTEST_SKIP() << "file handles need root";
  }
  const InodeId id = create_remotely("log", "header:");
  const FileDescriptor file = open_file("log");
  InodeOpener opener(get_device_number(get_path("")), get_path(""));
  EXPECT_EQ(opener.open_inode({.id = id, .is_open = true}, [](JobStage /*stage*/) {}), nullptr);
}

}  // namespace
}  // namespace rollfs
