// A call fails with EDQUOT exactly if the files that exist leave no room for it.
#include "fs/quota_fixture.h"

namespace rollfs {
namespace {

constexpr size_t kClientCount = 4;
constexpr size_t kMaxFileCount = 5;
constexpr uint64_t kMaxBlockCount = 100;

Task<> forget_later(SimulatedNode& node, InodeId id, Duration delay) {
  co_await sleep_for(node.get_loop(), delay);
  node.get_mount().drop_references(id, 1);
}

// Never has two files, but the kernel forgets each one only `delay` after its unlink.
Task<Result<>> replace_files(SimulatedNode& node, InodeId directory, Duration delay) {
  TaskScope forgets(node.get_loop());
  for (int round = 0; round < 50; ++round) {
    const Entry entry =
        CO_TRY(co_await node.get_mount().create(directory, "file", {.mode = S_IFREG | 0644}));
    CO_TRY(co_await node.get_mount().unlink(directory, "file"));
    forgets.spawn(forget_later(node, entry.attributes.id, delay));
  }
  co_await forgets.join();
  co_return {};
}

class QuotaRefusalTest : public QuotaFixture {
 protected:
  uint64_t choose_number(uint64_t limit) {
    return cluster_->get_simulator().get_random().generate_below(limit);
  }

  SimulatedNode& choose_client() { return get_node(choose_number(kClientCount)); }

  [[nodiscard]] uint64_t count_blocks() const {
    uint64_t count = 0;
    for (const auto& [path, block_count] : block_counts_) {
      count += block_count;
    }
    return count;
  }

  void create_file(const std::string& path) {
    const uint64_t block_count = 1 + choose_number(kMaxBlockCount / 2);
    const int error_code =
        get_error_code(choose_client().write_file(path, make_blocks(block_count)));
    const bool has_inode = block_counts_.size() < kMaxFileCount;
    const bool has_blocks = count_blocks() + block_count <= kMaxBlockCount;
    ASSERT_EQ(error_code, has_inode && has_blocks ? 0 : EDQUOT);
    refusal_count_ += error_code == EDQUOT ? 1 : 0;
    if (has_inode) {
      block_counts_[path] = has_blocks ? block_count : 0;
    }
  }

  void run_step() {
    const std::string path = fmt::format("/show/{}", choose_number(2 * kMaxFileCount));
    if (!block_counts_.contains(path)) {
      create_file(path);
    } else if (choose_number(3) == 0) {
      ASSERT_OK(choose_client().write_file(path, ""));
      block_counts_[path] = 0;
    } else {
      ASSERT_OK(choose_client().read_file(path));
      ASSERT_OK(choose_client().unlink_file(path));
      block_counts_.erase(path);
    }
  }

  std::map<std::string, uint64_t> block_counts_;  // By the path of each file.
  size_t refusal_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, QuotaRefusalTest, testing::Range<uint64_t>(1, 9));

TEST_P(QuotaRefusalTest, FollowsEachCallOfAnyNodeAcrossAnUpgradeAndAFailure) {
  start_cluster({.node_count = kClientCount + 1, .seed = GetParam()});
  set_limit(make_target("/show"), {kMaxBlockCount, kMaxFileCount + 1});
  for (int step = 0; step < 300; ++step) {
    ASSERT_NO_FATAL_FAILURE(run_step()) << "step " << step;
    if (step == 100) {
      ASSERT_OK(choose_client().upgrade());
    } else if (step == 200) {
      cluster_->advance_clock(1s);  // The orphans from before a failure keep their grace period.
      get_node(kClientCount).kill();
      ASSERT_TRUE(cluster_->get_simulator().run_until(
          [&] { return get_node(0).get_status().view->members.size() == kClientCount; }, 60s));
      cluster_->advance_clock(1s);
    }
  }
  EXPECT_GT(refusal_count_, 0);
  EXPECT_EQ(count_wrong_accounts(), 0);
}

Task<Result<>> hold_account_lock(SimulatedNode& node, QuotaKey key, Duration duration) {
  const LockName name = make_lock_name(LockType::kQuota, (uint64_t{1} << 40U) + key.to_integer());
  const LockGuard guard = CO_TRY(co_await node.get_daemon().find_incarnation()->get_locks().acquire(
      name, LockMode::kExclusive));
  co_await sleep_for(node.get_loop(), duration);
  co_return {};
}

TEST_P(QuotaRefusalTest, CallThatHasWaitedForTheAccountStillCollectsTheOrphans) {
  start_cluster({.node_count = 4, .seed = GetParam()});
  set_limit(make_target("/show"), {.inode_count = 2});
  ASSERT_OK(get_node(0).write_file("/show/old", "x"));
  get_node(3).kill();  // Starts the grace period, which keeps the orphan.
  cluster_->advance_clock(12s);
  ASSERT_OK(get_node(1).read_file("/show/old"));
  ASSERT_OK(get_node(0).unlink_file("/show/old"));
  const PendingCall holder(get_node(2),
                           hold_account_lock(get_node(2), {QuotaType::kProject, 1}, 7s));
  cluster_->advance_clock(100ms);
  EXPECT_OK(get_node(0).write_file("/show/new", ""));
}

TEST_P(QuotaRefusalTest, OtherCallsDoNotTakeTheRoomForWhichACallHasWaited) {
  start_cluster({.node_count = kClientCount, .seed = GetParam()});
  set_limit(make_target("/show"), {.inode_count = 1 + (2 * kClientCount)});
  std::array<InodeId, kClientCount> directories;
  for (size_t index = 0; index < kClientCount; ++index) {
    const std::string path = fmt::format("/show/{}", index);
    ASSERT_OK(get_node(index).create_directory(path));
    directories.at(index) = require_value(get_node(index).open_file(path));
  }
  std::array<std::optional<PendingCall<void>>, kClientCount> jobs;
  for (size_t index = 0; index < kClientCount; ++index) {
    SimulatedNode& node = get_node(index);
    jobs.at(index).emplace(node, replace_files(node, directories.at(index), generate_delay(50ms)));
  }
  for (std::optional<PendingCall<void>>& job : jobs) {
    EXPECT_OK(job->wait_for_result());
  }
}

}  // namespace
}  // namespace rollfs
