// Orphans are freed in time, and never early, while unrelated nodes keep failing.
#include "fs/filesystem_fixture.h"
#include "fs/space/grace_period.h"

namespace rollfs {
namespace {

class OrphanChurnTest : public SeededFilesystemTest {
 protected:
  static constexpr size_t kUnlinker = 1;
  static constexpr size_t kHolder = 2;
  static constexpr size_t kFirstVictim = 3;
  static constexpr size_t kNodeCount = 12;
  static constexpr Duration kKillInterval = 2s;

  void SetUp() override {
    start_cluster({.node_count = kNodeCount, .seed = GetParam(), .disk = {.size = 16 * kGiB}});
    empty_space_ = get_free_space(0);
    ASSERT_OK(get_node(kUnlinker).write_file("/file", data_));
    file_ = require_value(get_node(kHolder).open_file("/file"));
    ASSERT_OK(get_node(kUnlinker).unlink_file("/file"));
    run_churn(4 * kKillInterval);
  }

  void TearDown() override {
    while (!restarts_.empty()) {
      EXPECT_OK(restarts_.extract(restarts_.begin()).mapped().wait_for_result());
    }
    SeededFilesystemTest::TearDown();
  }

  // Kills and restarts one idle node per kKillInterval, until `is_finished` or for `duration`.
  bool run_churn(
      Duration duration, const std::function<bool()>& is_finished = [] { return false; }) {
    const TimePoint end_time = get_time() + duration;
    while (get_time() < end_time) {
      const size_t index = kFirstVictim + (kill_count_++ % (kNodeCount - kFirstVictim));
      SimulatedNode& victim = get_node(index);
      restarts_.erase(index);
      victim.kill();
      restarts_.try_emplace(index, victim, victim.run_start());
      if (cluster_->wait_until(is_finished, std::min(kKillInterval, end_time - get_time()))) {
        return true;
      }
    }
    return false;
  }

  TimePoint get_time() { return get_node(0).get_loop().get_time(); }
  bool is_freed() { return get_free_space(0) == empty_space_; }

  bool is_holder_replayed() {
    const std::shared_ptr<const View> view = get_node(0).get_status().view;
    return view->find_member(holder_id_) == nullptr && view->find_recovery(holder_id_) == nullptr;
  }

  // A paused node sends no claim, so only the deadline keeps its file.
  void pause_holder_until_replay() {
    holder_id_ = get_node(kHolder).get_status().id.value_or(NodeId{});
    get_node(kHolder).set_paused(true);
    ASSERT_TRUE(run_churn(30s, [&] { return is_holder_replayed(); }));
  }

  void resume_holder() {
    SimulatedNode& holder = get_node(kHolder);
    const uint64_t rejoin_count = holder.get_status().rejoin_count;
    holder.set_paused(false);
    ASSERT_TRUE(run_churn(30s, [&] {
      return holder.get_status().rejoin_count > rejoin_count && holder.is_serving();
    }));
  }

  void expect_file_until_close() {
    EXPECT_TRUE(has_content(get_node(kHolder).read_data(file_, 0, kMiB), data_));
    get_node(kHolder).close_file(file_);
    EXPECT_TRUE(run_churn(kReclaimTimeout, [&] { return is_freed(); }));
  }

  std::string data_ = generate_data(100'000, 1);
  InodeId file_;
  NodeId holder_id_;
  FreeSpace empty_space_;
  size_t kill_count_ = 0;
  std::map<size_t, PendingCall<void>> restarts_;  // By node index.
};

INSTANTIATE_TEST_SUITE_P(Seeds, OrphanChurnTest, testing::Range<uint64_t>(1, 4));

TEST_P(OrphanChurnTest, IsFreedAfterItsClose) { expect_file_until_close(); }

TEST_P(OrphanChurnTest, IsFreedAfterItsHolderAndItsUnlinkerAreKilled) {
  get_node(kHolder).kill();
  get_node(kUnlinker).kill();
  EXPECT_TRUE(run_churn(kReclaimTimeout, [&] { return is_freed(); }));
}

TEST_P(OrphanChurnTest, IsKeptBeyondItsDeadlineByAClaim) {
  get_node(kHolder).crash_daemon(3 * GracePeriod::kDuration);
  run_churn(2 * GracePeriod::kDuration);
  ASSERT_TRUE(
      run_churn(2 * GracePeriod::kDuration, [&] { return get_node(kHolder).is_serving(); }));
  expect_file_until_close();
}

TEST_P(OrphanChurnTest, GetsANewDeadlineFromARestoredReference) {
  pause_holder_until_replay();
  const TimePoint first_deadline = get_time() + GracePeriod::kDuration;
  run_churn(4s);
  resume_holder();
  pause_holder_until_replay();
  ASSERT_LT(get_time(), first_deadline);
  run_churn(first_deadline + 4s - get_time());
  resume_holder();
  expect_file_until_close();
}

}  // namespace
}  // namespace rollfs
