// The lanes of a sustained transfer.
#include "base/stream_detector.h"
#include "disk/disk_fixture.h"
#include "disk/handshake.h"
#include "support/probe_counter.h"
#include "tools/disk_server/acceptor.h"

namespace rollfs {
namespace {

class StreamLaneTest : public testing::Test, public DiskFixture {
 public:
  // Leaves one write queued for 1 s on the bulk lane and each stream lane of the first initiator.
  void queue_stream_writes() {
    ASSERT_OK(run_on_first(start_stream(*first)));
    disk.set_latency(1s, 0s);
    while (writes.size() <= kStreamLaneCount) {
      writes.emplace_back(first_process, write_filled(*first, writes.size() * kMiB, kMiB, 1));
    }
    simulator->run_for(100ms);
    disk.set_latency(0s, 0s);
  }

  ProbeCounter probes;
  std::deque<PendingCommand> writes;
};

TEST(StreamDetectorTest, NeedsEnoughLargeTransfersWithoutAGap) {
  StreamDetector detector;
  TimePoint now;
  EXPECT_FALSE(detector.record_transfer(StreamDetector::kMinStreamSize, now));
  EXPECT_FALSE(detector.record_transfer(64 * kKiB, now));
  EXPECT_TRUE(detector.record_transfer(128 * kKiB, now += StreamDetector::kIdleTimeout / 2));
  EXPECT_FALSE(detector.record_transfer(kMiB, now + StreamDetector::kIdleTimeout));
}

TEST_F(StreamLaneTest, PreemptionAbortsTheWritesOfEveryLane) {
  ASSERT_OK(register_both_keys());
  const uint64_t digest = disk.compute_digest();
  queue_stream_writes();
  EXPECT_EQ(probes.get_count("disk.stream_lane_connected"), kStreamLaneCount);
  ASSERT_OK(run_on_second(second->preempt_and_abort(1)));
  ASSERT_OK(run_on_first(first->register_key(3)));
  for (const PendingCommand& write : writes) {
    EXPECT_EQ(get_error_code(wait_for_result(write)), kErrorFenced);
  }
  EXPECT_EQ(disk.compute_digest(), digest);
}

TEST_F(StreamLaneTest, RegistrationWaitsForTheCancelledWritesOfEveryLane) {
  ASSERT_OK(register_both_keys());
  ASSERT_OK(run_on_second(second->preempt_and_abort(1)));
  const uint64_t digest = disk.compute_digest();
  queue_stream_writes();
  std::for_each(writes.begin() + 1, writes.end(), std::mem_fn(&PendingCommand::cancel));
  ASSERT_OK(run_on_first(first->register_key(3)));
  simulator->run_for(2s);
  EXPECT_EQ(disk.compute_digest(), digest);
}

// Answers every request as a read of zeros.
Task<> serve_reads(std::unique_ptr<Connection> connection, VerifiedDiskLogin login) {
  connection->send(encode_disk_response(
      0, encode_disk_login_result({}, login, {.size = kGiB, .sector_size = kTestSectorSize}, {})));
  while (const Result<Buffer> frame = co_await connection->receive()) {
    const DiskRequestHeader header = decode_disk_request(*frame)->header;
    connection->send(encode_disk_response(header.request_id, Buffer::copy_from({}, header.size)));
  }
}

TEST_F(StreamLaneTest, FallsBackToTheBulkLaneOfAnOlderServer) {
  const Environment environment = second_process.get_environment();
  TaskScope server(environment.loop);
  size_t refusal_count = 0;
  server.spawn(accept_disk_connections(
      environment, environment.network.listen({"second", 7600}).value(), {},
      [&](std::unique_ptr<Connection> connection, VerifiedDiskLogin login) {
        if (login.identity.lane < DiskLane::kFirstStream) {
          server.spawn(serve_reads(std::move(connection), std::move(login)));
        } else {
          ++refusal_count;
          connection->send(encode_disk_response(0, make_error(EPROTO, "malformed login")));
        }
      }));
  const std::unique_ptr<BlockDevice> device =
      run_on_first(open_block_device(first_process.get_environment(), "tcp://second:7600", {}))
          .value();
  EXPECT_OK(run_on_first(start_stream(*device)));
  EXPECT_OK(run_on_first(start_stream(*device)));
  EXPECT_EQ(refusal_count, kStreamLaneCount);
}

}  // namespace
}  // namespace rollfs
