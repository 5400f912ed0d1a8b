// Files that all nodes read and append to.
#include "filesystem_fixture.h"
#include "fs/forwarding/file_server.h"
#include "fs/forwarding/forwarding_codec.h"

namespace rollfs {
namespace {

constexpr std::string_view kRecord = "a line of a shared log\n";

class ReadForwardingTest : public FilesystemTest {
 protected:
  void create_log(size_t node_count) {
    start_cluster({.node_count = node_count, .disk = {.size = (node_count + 4) * 256 * kMiB}});
    ASSERT_OK(get_node(0).write_file("/log", ""));
    for (size_t index = 0; index < node_count; ++index) {
      id_ = require_value(get_node(index).open_file("/log"));
    }
    const NodeId server = find_file_server(*get_node(0).get_status().view, id_);
    while (get_node(server_).get_status().id != server) {
      ++server_;
    }
    reader_ = (server_ + 1) % node_count;
    read_offsets_.resize(node_count);
  }

  // Leaves the lock with the server, and the file open on every node.
  void create_served_log(size_t node_count = 4) {
    create_log(node_count);
    for (size_t index = 0; index < node_count; ++index) {
      ASSERT_OK(get_node(index).run_task(
          get_mount(index).open_descriptor(id_, DescriptorMode::kReadWrite)));
    }
    run_rounds(3, &ReadForwardingTest::append_and_follow);
  }

  SimulatedMount& get_mount(size_t index) { return get_node(index).get_mount(); }

  using Round = Task<Result<>> (ReadForwardingTest::*)(size_t index);

  // Runs `round` repeatedly on every node, and returns the duration of the longest one.
  Duration run_rounds(int count, Round round) {
    Duration max_duration{};
    std::deque<PendingCall<void>> calls;
    for (size_t index = 0; index < read_offsets_.size(); ++index) {
      calls.emplace_back(get_node(index), repeat_round(index, count, round, max_duration));
    }
    for (PendingCall<void>& call : calls) {
      EXPECT_OK(call.wait_for_result());
    }
    return max_duration;
  }

  Task<Result<>> repeat_round(size_t index, int count, Round round, Duration& max_duration) {
    for (const EventLoop& loop = get_node(index).get_loop(); count > 0; --count) {
      const TimePoint start_time = loop.get_time();
      CO_TRY(co_await (this->*round)(index));
      max_duration = std::max(max_duration, loop.get_time() - start_time);
    }
    co_return {};
  }

 public:
  // Checks that the stat and the read include every append that has returned.
  Task<Result<>> append_and_follow(size_t index) {
    CO_TRY(co_await get_mount(index).write(id_, 0, as_bytes(kRecord), {.is_append = true}));
    const uint64_t min_size = returned_size_ += kRecord.size();
    const Attributes attributes = CO_TRY(co_await get_mount(index).get_attributes(id_));
    EXPECT_GE(attributes.size, min_size);
    const uint64_t min_end = std::max(attributes.size, returned_size_);
    const BufferList data = CO_TRY(co_await get_mount(index).read(id_, read_offsets_[index], kMiB));
    std::string text;
    for (const Buffer& buffer : data) {
      text += as_text(buffer.get_span());
    }
    EXPECT_GE(read_offsets_[index] += text.size(), min_end);
    EXPECT_TRUE(text.starts_with(kRecord) && text.starts_with(text.substr(kRecord.size())));
    co_return {};
  }

  Task<Result<>> open_append_and_follow(size_t index) {
    CO_TRY(co_await get_mount(index).get_attributes(id_));
    CO_TRY(co_await get_mount(index).open_descriptor(id_, DescriptorMode::kReadWrite));
    CO_TRY(co_await append_and_follow(index));
    get_mount(index).close_descriptors(id_);
    co_return {};
  }

 protected:
  InodeId id_;
  size_t server_ = 0;
  size_t reader_ = 0;
  uint64_t returned_size_ = 0;
  std::vector<uint64_t> read_offsets_;
};

TEST_F(ReadForwardingTest, FollowersMoveNoLock) {
  create_served_log(16);
  const uint64_t message_count = count_lock_messages();
  run_rounds(20, &ReadForwardingTest::append_and_follow);
  EXPECT_LT(count_lock_messages() - message_count, 20);
  EXPECT_GE(probes_.get_count("fs.stat_forwarded"), 15 * 20);
  EXPECT_GE(probes_.get_count("fs.read_forwarded"), 15 * 20);
  EXPECT_EQ(require_value(get_node(reader_).get_attributes(id_)).max_cache_duration, 0s);
}

TEST_F(ReadForwardingTest, FirstAppendsSendNoSizeBetweenEachPairOfNodes) {
  create_log(48);
  run_rounds(1, &ReadForwardingTest::open_append_and_follow);
  EXPECT_LT(probes_.get_count("fs.watcher_request_sent"), 12 * 48);
}

TEST_F(ReadForwardingTest, NodesThatReopenTheFileShareCommits) {
  create_log(32);
  run_rounds(3, &ReadForwardingTest::open_append_and_follow);
  const ProbeCounter probes;
  run_rounds(10, &ReadForwardingTest::open_append_and_follow);
  EXPECT_GT(probes.get_count("fs.write_forwarded"), 30 * 10);
  EXPECT_LT(probes.get_count("fs.forwarded_batch"), 100);
}

TEST_F(ReadForwardingTest, LargeReadTakesTheLock) {
  create_served_log();
  const std::string data = generate_data(kMaxForwardedSize, 1);
  std::string expected = require_value(get_node(reader_).read_data(id_, 0, kMiB));
  for (; expected.size() <= kMaxForwardedReadSize; expected += data) {
    ASSERT_OK(get_node(reader_).append_data(id_, data));
  }
  const ProbeCounter probes;
  EXPECT_TRUE(has_content(get_node(reader_).read_data(id_, 0, kMiB), expected));
  EXPECT_EQ(probes.get_count("fs.forwarded_read_refused"), 1);
}

TEST_F(ReadForwardingTest, UncommittedChangeOfTheServerIsNotReported) {
  create_served_log();
  cluster_->get_disk().pause_commands(500ms, get_node(server_).get_host());
  const PendingCall<Attributes> chmod_call(
      get_node(server_), get_mount(server_).set_attributes(id_, {.permissions = 0604}));
  cluster_->advance_clock(10ms);
  PendingCall<Attributes> stat_call(get_node(reader_), get_mount(reader_).get_attributes(id_));
  cluster_->advance_clock(400ms);
  EXPECT_FALSE(stat_call.is_finished());
  EXPECT_EQ(require_value(stat_call.wait_for_result()).mode, S_IFREG | 0604);
}

TEST_F(ReadForwardingTest, ServerWithWritablePagesRefuses) {
  create_served_log();
  Filesystem& server = get_mount(server_).get_filesystem();
  ASSERT_OK(get_node(server_).run_task(server.pin_file(id_)));
  PendingCall<BufferList> read_call(get_node(reader_), get_mount(reader_).read(id_, 0, kMiB));
  cluster_->advance_clock(100ms);
  EXPECT_FALSE(read_call.is_finished());
  server.unpin_file(id_);
  EXPECT_OK(read_call.wait_for_result());
}

TEST_F(ReadForwardingTest, ReadOutlastsTheServer) {
  create_served_log();
  get_node(server_).set_paused(true);
  PendingCall<BufferList> read_call(get_node(reader_), get_mount(reader_).read(id_, 0, kMiB));
  cluster_->advance_clock(10ms);
  kill_node(server_);
  EXPECT_EQ(get_total_size(require_value(read_call.wait_for_result())), returned_size_);
}

// Takes minutes. Its figures are in journal/read-forwarding.md.
TEST_F(ReadForwardingTest, DISABLED_ThousandNodesStayFarBelowTheStallLimit) {
  create_log(1000);
  const auto measure_rounds = [&](std::string_view name, Round round) {
    for (int count = 0; count < 3; ++count) {
      const uint64_t message_count = count_lock_messages();
      const ProbeCounter probes;
      const Duration duration = run_rounds(2, round);
      fmt::print("{}: {} ms, {} lock messages, {} size updates, {} batches\n", name, duration / 1ms,
                 count_lock_messages() - message_count, probes.get_count("fs.watcher_request_sent"),
                 probes.get_count("fs.forwarded_batch"));
      EXPECT_LT(duration, 10s);
    }
  };
  measure_rounds("reopened", &ReadForwardingTest::open_append_and_follow);
  cluster_->advance_clock(5s);
  for (size_t index = 0; index < read_offsets_.size(); ++index) {
    ASSERT_OK(get_node(index).run_task(
        get_mount(index).open_descriptor(id_, DescriptorMode::kReadWrite)));
  }
  measure_rounds("open", &ReadForwardingTest::append_and_follow);
}

}  // namespace
}  // namespace rollfs
