// One node that writes a directory while another one reads it. All durations are simulated.
#include "fs/filesystem_fixture.h"
#include "fs/policy/lock_hold_policy.h"

namespace rollfs {
namespace {

struct CallStatistics {
  size_t call_count = 0;
  Duration max_latency{};
};

using Call = std::function<Task<Result<>>(Filesystem&, InodeId directory, size_t index)>;

Task<Result<>> create_name(Filesystem& filesystem, InodeId directory, size_t index) {
  const std::string name = std::to_string(index);
  const Entry entry = CO_TRY(co_await filesystem.create(directory, name, {.mode = S_IFREG}));
  filesystem.drop_references(entry.attributes.id, 1);
  co_return {};
}

Task<Result<>> look_up_name(Filesystem& filesystem, InodeId directory, size_t /*index*/) {
  const Result<Entry> entry = co_await filesystem.lookup(directory, "absent");
  EXPECT_EQ(get_error_code(entry), ENOENT);
  co_return {};
}

Task<Result<CallStatistics>> repeat_call(SimulatedNode& node, InodeId directory, Call call,
                                         Duration interval) {
  EventLoop& loop = node.get_loop();
  CallStatistics statistics;
  for (const TimePoint end_time = loop.get_time() + 500ms; loop.get_time() < end_time;) {
    const TimePoint start_time = loop.get_time();
    CO_TRY(co_await call(node.get_mount(), directory, statistics.call_count++));
    statistics.max_latency = std::max(statistics.max_latency, loop.get_time() - start_time);
    co_await sleep_for(loop, interval);
  }
  co_return statistics;
}

class LockHoldTest : public FilesystemTest {
 protected:
  static constexpr Duration kBusyInterval = 100us;

  // Returns the statistics of the writer and of the reader.
  std::pair<CallStatistics, CallStatistics> run_writer_and_reader(Duration reader_interval) {
    start_cluster({.node_count = 2});
    require_value(get_node(0).create_directory("/directory"));
    const InodeId directory = require_value(get_node(0).open_file("/directory"));
    require_value(get_node(1).open_file("/directory"));
    PendingCall writer(get_node(0),
                       repeat_call(get_node(0), directory, create_name, kBusyInterval));
    PendingCall reader(get_node(1),
                       repeat_call(get_node(1), directory, look_up_name, reader_interval));
    return {require_value(writer.wait_for_result()), require_value(reader.wait_for_result())};
  }
};

TEST_F(LockHoldTest, EachTransferOfTheIndexServesManyCallsOfABusyWriterAndReader) {
  const auto [writer, reader] = run_writer_and_reader(kBusyInterval);
  const size_t transfer_count =
      get_node(1).get_mount().get_kernel_cache_calls().revoked_entries.size();
  EXPECT_GT(writer.call_count, 15 * transfer_count);
  EXPECT_GT(reader.call_count, 20 * transfer_count);
  EXPECT_LT(writer.max_latency / 1ms, 2 * LockHoldPolicy::kWriterHoldDuration / 1ms);
  EXPECT_LT(reader.max_latency / 1ms, 2 * LockHoldPolicy::kWriterHoldDuration / 1ms);
}

TEST_F(LockHoldTest, OccasionalReaderWaitsForNoHold) {
  const auto [writer, reader] = run_writer_and_reader(/*reader_interval=*/40ms);
  EXPECT_LT(reader.max_latency / 1ms, LockHoldPolicy::kWriterHoldDuration / 2 / 1ms);
}

}  // namespace
}  // namespace rollfs
