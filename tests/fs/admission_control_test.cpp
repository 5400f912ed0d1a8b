// File data at a disk with little bandwidth. All durations are simulated.
#include <deque>

#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 4;
constexpr uint64_t kBandwidth = 4 * kMiB;
constexpr size_t kFileSize = 24 * kMiB;
constexpr size_t kTransferSize = 128 * kKiB;

Task<Result<>> read_and_compare(Filesystem& filesystem, InodeId id, std::string_view expected) {
  for (size_t offset = 0; offset < expected.size();) {
    for (const Buffer& buffer : CO_TRY(co_await filesystem.read(id, offset, kTransferSize))) {
      EXPECT_TRUE(as_text(buffer.get_span()) == expected.substr(offset, buffer.size())) << offset;
      offset += buffer.size();
    }
  }
  co_return {};
}

Task<Result<>> write_in_parts(Filesystem& filesystem, InodeId id, std::string_view data) {
  for (size_t offset = 0; offset < data.size(); offset += kTransferSize) {
    CO_TRY(co_await filesystem.write(id, offset, as_bytes(data.substr(offset, kTransferSize)), {}));
  }
  co_return {};
}

class AdmissionControlTest : public FilesystemTest {
 protected:
  void SetUp() override { start_cluster({.node_count = kNodeCount}); }
  void TearDown() override {
    streams_.clear();
    cluster_->get_disk().set_limits({});
    FilesystemTest::TearDown();
  }

  // Each node but the first reads the file "/asset".
  void start_readers() {
    require_value(get_node(0).write_file("/asset", data_));
    for (size_t index = 1; index < kNodeCount; ++index) {
      SimulatedNode& node = get_node(index);
      streams_.emplace_back(
          node, read_and_compare(node.get_mount(), require_value(node.open_file("/asset")), data_));
    }
    cluster_->get_disk().set_limits({kBandwidth});
  }

  Duration measure_call(const std::function<Result<>()>& call) {
    const Duration start_time = cluster_->get_simulator().get_elapsed_time();
    EXPECT_OK(call());
    return cluster_->get_simulator().get_elapsed_time() - start_time;
  }

  Duration measure_small_writes() {
    constexpr int kWriteCount = 20;
    const InodeId log = require_value(get_node(1).create_file("/log"));
    Duration sum{};
    for (int index = 0; index < kWriteCount; ++index) {
      sum += measure_call([&] { return get_node(1).append_data(log, "line"); });
      cluster_->advance_clock(50ms);
    }
    return sum / kWriteCount;
  }

  void finish_streams() {
    EXPECT_FALSE(std::ranges::all_of(streams_, &PendingCall<void>::is_finished));
    for (PendingCall<void>& stream : streams_) {
      EXPECT_OK(stream.wait_for_result());
    }
  }

  std::string data_ = generate_data(kFileSize, 1);
  std::deque<PendingCall<void>> streams_;
};

TEST_F(AdmissionControlTest, ReadAheadDelaysNeitherCommitsNorHeartbeats) {
  start_readers();
  const uint64_t epoch = get_node(0).get_status().view->epoch;
  EXPECT_FALSE(
      cluster_->wait_until([&] { return get_node(0).get_status().remaining_lease < 1500ms; }, 8s));
  EXPECT_LT(measure_small_writes(), 100ms);
  finish_streams();
  EXPECT_EQ(get_node(0).get_status().view->epoch, epoch);
}

TEST_F(AdmissionControlTest, WritesOfTheSameNodeDoNotDelayItsCommits) {
  constexpr size_t kStreamCount = 16;
  const std::string_view data = std::string_view(data_).substr(0, 2 * kMiB);
  std::vector<InodeId> files(kStreamCount);
  for (size_t index = 0; index < kStreamCount; ++index) {
    files[index] = require_value(get_node(1).create_file(fmt::format("/{}", index)));
  }
  for (const InodeId file : files) {
    streams_.emplace_back(get_node(1), write_in_parts(get_node(1).get_mount(), file, data));
  }
  cluster_->get_disk().set_limits({kBandwidth});
  cluster_->advance_clock(3s);
  EXPECT_LT(measure_small_writes(), 100ms);
  finish_streams();
  EXPECT_TRUE(has_content(get_node(2).read_file("/0"), data));
}

TEST_F(AdmissionControlTest, DownconversionDoesNotWaitForAdmission) {
  start_readers();
  cluster_->advance_clock(8s);
  const InodeId asset = require_value(get_node(0).open_file("/asset"));
  const ProbeCounter probes;
  EXPECT_LT(measure_call([&] { return get_node(0).write_data(asset, 0, data_.substr(0, 1)); }),
            500ms);
  EXPECT_GT(probes.get_count("disk.urgent_transfer"), 0);
  finish_streams();
}

}  // namespace
}  // namespace rollfs
