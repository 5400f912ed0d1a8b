// Changes of the cached size while the READ of the last page is unanswered.
#include <sys/sendfile.h>

#include "fuse/mounted_session.h"

namespace rollfs {
namespace {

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

}  // namespace
}  // namespace rollfs
