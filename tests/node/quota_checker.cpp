#include "node/quota_checker.h"

#include "format/system_files.h"
#include "fs/quota/quota_service.h"
#include "node/incarnation.h"

namespace rollfs {

Result<> QuotaChecker::set_limits(SimulatedNode& node, int64_t free_block_count) {
  workload_.may_exceed_quota = true;
  QuotaService& quotas = node.get_daemon().find_incarnation()->get_filesystem().get_quotas();
  const QuotaTarget tree{QuotaType::kProject, kRootInode.number};
  TRY(node.run_task(quotas.set_limit(tree, {})));
  const int64_t limit =
      TRY(node.run_task(quotas.read_report(tree))).used.block_count + free_block_count;
  TRY(node.run_task(quotas.set_limit(tree, {limit})));
  TRY(node.run_task(quotas.set_limit({QuotaType::kGroup, 0}, {limit + 8})));
  tasks_.spawn(watch_table(limit));
  return {};
}

// The restoration of cached data may exceed the limit.
Task<> QuotaChecker::watch_table(int64_t limit) {
  const Superblock& superblock = cluster_.get_superblock();
  const uint64_t offset = superblock.get_record_offset(kSystemRecord);
  while (true) {
    const Result<Metadata> sector =
        decode_metadata(cluster_.get_disk().read_image(offset, superblock.sector_size),
                        superblock.volume_id, offset);
    const QuotaAccount account = decode_quota_record(kSystemRecord, sector.value(), superblock)
                                     .value()
                                     .accounts.at({QuotaType::kProject, 1});
    const int64_t excess = account.used.block_count + account.granted.block_count - limit;
    if (std::cmp_greater(excess, probes_.get_count("fs.cached_block_restored"))) {
      workload_.report_violation(fmt::format("the quota of {} blocks has {} used and {} granted",
                                             limit, account.used.block_count,
                                             account.granted.block_count));
      co_return;
    }
    co_await sleep_for(loop_, 5ms);
  }
}

}  // namespace rollfs
