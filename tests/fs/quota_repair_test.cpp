// The duration of `quota check --repair`.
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

}  // namespace
}  // namespace rollfs
