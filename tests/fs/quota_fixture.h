// The fixture of the quota tests. The fsck that ends each test verifies all counters.
#pragma once

#include "fs/damage_fixture.h"
#include "fs/quota/quota_service.h"
#include "node/incarnation.h"

namespace rollfs {

inline void PrintTo(const QuotaAmount& amount, std::ostream* output) {
  *output << amount.block_count << " blocks and " << amount.inode_count << " inodes";
}

class QuotaFixture : public DamagedVolumeTest, public testing::WithParamInterface<uint64_t> {
 protected:
  QuotaService& get_quotas(size_t index) {
    return get_node(index).get_daemon().find_incarnation()->get_filesystem().get_quotas();
  }

  // Creates the directory if it is missing.
  QuotaTarget make_target(const std::string& path) {
    std::ignore = get_node(0).create_directory(path);
    return {QuotaType::kProject, require_value(get_node(0).get_attributes(path)).id.number};
  }

  QuotaTarget set_limit(QuotaTarget target, LimitChange change) {
    require_value(get_node(0).run_task(get_quotas(0).set_limit(target, change)));
    return target;
  }

  QuotaAmount read_usage(QuotaTarget target, size_t index = 0) {
    return require_value(get_node(index).run_task(collect_and_read(get_quotas(index), target)))
        .used;
  }

  size_t count_wrong_accounts(bool repairs = false) {
    const CheckedAccounts accounts =
        require_value(get_node(0).run_task(get_quotas(0).check_accounts(repairs)));
    return std::ranges::count_if(accounts, [](const auto& item) { return item.second.is_wrong(); });
  }

  Result<Attributes> change_user(size_t index, InodeId id, uint32_t user_id) {
    SimulatedNode& node = get_node(index);
    return node.run_task(node.get_mount().set_attributes(id, {.user_id = user_id}));
  }

  static std::string make_blocks(uint64_t count) {
    return generate_data(count * kBlockSize, count);
  }

  Duration generate_delay(Duration limit) {
    return Duration(cluster_->get_simulator().get_random().generate_below(limit.count()));
  }

 private:
  static Task<Result<QuotaReport>> collect_and_read(QuotaService& quotas, QuotaTarget target) {
    if (!co_await quotas.try_collect_usage()) {
      co_return make_error(ETIMEDOUT);
    }
    co_return co_await quotas.read_report(target);
  }
};

}  // namespace rollfs
