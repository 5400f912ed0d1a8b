// Sustained large reads and writes, whose copies leave the event loop.
#include "fuse/mounted_session.h"

namespace rollfs {
namespace {

class StreamTest : public MountedSession {
 protected:
  static constexpr size_t kThreadCount = 6;

  void TearDown() override {
    threads_.clear();
    MountedSession::TearDown();
  }

  // Each thread writes its own file and reads it back, until `threads_` is cleared.
  void start_streams() {
    while (threads_.size() < kThreadCount) {
      threads_.emplace_back([this, index = threads_.size()](const std::stop_token& stop_token) {
        const FileDescriptor file = open_file(std::to_string(index), O_RDWR | O_CREAT);
        while (!stop_token.stop_requested()) {
          const std::string data(kMiB / 2, static_cast<char>('a' + (++round_count_ % 26)));
          ASSERT_EQ(write_text(file, data), 0);
          ASSERT_TRUE(read_text(file, data.size()) == data);
        }
      });
    }
  }

  bool has_reader_threads() {
    const uint64_t stop_count = get_probe_count("fuse.reader_threads_stopped");
    return get_probe_count("fuse.reader_threads_started") > stop_count;
  }

  std::atomic<uint64_t> round_count_ = 0;
  std::vector<std::jthread> threads_;
};

TEST_F(StreamTest, ThreadsCopyTheDataAndEndWithTheStream) {
  start_streams();
  EXPECT_TRUE(wait_until([&] {
    return has_reader_threads() && get_probe_count("fuse.read_reply_sent_by_worker") > 100;
  }));
  threads_.clear();
  EXPECT_TRUE(wait_until([&] { return !has_reader_threads(); }));
  EXPECT_EQ(write_text(open_file("small", O_WRONLY | O_CREAT), "data"), 0);
}

}  // namespace
}  // namespace rollfs
