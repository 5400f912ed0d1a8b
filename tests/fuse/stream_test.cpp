// Sustained large reads and writes.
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

  std::atomic<uint64_t> round_count_ = 0;
  std::vector<std::jthread> threads_;
};

TEST_F(StreamTest, ConcurrentStreamsKeepTheirData) {
  start_streams();
  EXPECT_TRUE(wait_until([&] { return round_count_ > 256; }));
  threads_.clear();
  EXPECT_EQ(write_text(open_file("small", O_WRONLY | O_CREAT), "data"), 0);
}

}  // namespace
}  // namespace rollfs
