// The duration and the effects of `quota check --repair`.
#include "fs/quota_fixture.h"

namespace rollfs {
namespace {

class QuotaRepairTest : public QuotaFixture {};

INSTANTIATE_TEST_SUITE_P(Seeds, QuotaRepairTest, testing::Values(1));

TEST_P(QuotaRepairTest, AccountsShareTheirCollections) {
  constexpr uint32_t kLimitCount = 200;
  start_cluster({.seed = GetParam()});
  for (uint32_t user_id = 1; user_id <= kLimitCount; ++user_id) {
    set_limit({QuotaType::kUser, user_id}, {.inode_count = 10});
  }
  const Duration start_time = cluster_->get_simulator().get_elapsed_time();
  EXPECT_EQ(count_wrong_accounts(/*repairs=*/true), 0);
  EXPECT_LT(cluster_->get_simulator().get_elapsed_time() - start_time, 600ms);
}

TEST_P(QuotaRepairTest, DamageOfTheTableIsListedUntilTheRepair) {
  start_cluster({.seed = GetParam()});
  for (uint32_t user_id = 1; user_id <= 4 * QuotaNode::kCapacity; ++user_id) {
    ASSERT_OK(change_user(0, write_and_open(fmt::format("/{}", user_id), "data"), user_id));
  }
  ASSERT_EQ(count_wrong_accounts(), 0);
  ASSERT_OK(cluster_->stop_all_nodes());
  const Superblock superblock = cluster_->get_superblock();
  const uint64_t offset = superblock.get_record_offset(kSystemRecord);
  const Metadata root = require_value(decode_metadata(
      get_disk().read_image(offset, superblock.sector_size), superblock.volume_id, offset));
  damage_record(std::ranges::max(
      require_value(decode_quota_record(kSystemRecord, root, superblock)).children));
  ASSERT_OK(cluster_->start_all_nodes());
  const auto count_entries = [this] {
    cluster_->advance_clock(1s);
    DamageMonitor& monitor =
        get_node(1).get_daemon().find_incarnation()->get_filesystem().get_damage_monitor();
    require_value(get_node(1).run_task(monitor.recheck_all_entries()));
    return monitor.get_entries().size();
  };
  ASSERT_GT(count_wrong_accounts(), 0);
  EXPECT_EQ(count_entries(), 1);
  ASSERT_GT(count_wrong_accounts(/*repairs=*/true), 0);
  EXPECT_EQ(count_wrong_accounts(), 0);
  EXPECT_EQ(count_entries(), 0);
  expects_clean_volume_ = false;
}

}  // namespace
}  // namespace rollfs
