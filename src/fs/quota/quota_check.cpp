#include "fs/quota/quota_check.h"

#include "format/repair_rules.h"
#include "fs/space/record_scan.h"
#include "fs/system/inode_batches.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentGroupCount = 16;
// They share their collections, each of which retries all accounts that the table cannot store.
constexpr size_t kMaxConcurrentCorrectionCount = 64;

Task<Result<>> scan_inodes(const Volume& volume,
                           std::function<void(RecordNumber, InodeFields)> visit_inode) {
  const auto visit_record = [&](RecordNumber number, const Metadata& record) -> Task<Result<>> {
    if (const Result<InodeRecord> inode = decode_inode(record, volume.superblock)) {
      visit_inode(number, inode->fields);
    }
    return Result<>();
  };
  std::vector<Task<Result<>>> scans;
  scans.reserve(volume.superblock.group_count);
  for (GroupIndex group = 0; group < volume.superblock.group_count; ++group) {
    scans.push_back(scan_group_records(volume, group, visit_record));
  }
  co_return co_await run_all(volume.get_loop(), std::move(scans), kMaxConcurrentGroupCount);
}

Task<Result<QuotaUsage>> scan_usage(const Volume& volume) {
  QuotaUsage usage;
  CO_TRY(co_await scan_inodes(volume, [&](RecordNumber number, InodeFields fields) {
    fields.has_format_2 |= is_skipped_by_conversion(fields, volume.superblock);
    add_charge(usage, get_quota_charge(number, fields));
  }));
  co_return usage;
}

// Every change converts an inode, and charges it.
Task<Result<>> convert_inode(const NamespaceServices& services, InodeId id) {
  const LockedInode inode = CO_TRY(co_await services.inodes.lock(id, LockMode::kExclusive));
  if (is_skipped_by_conversion(inode->get_fields(), services.volume.superblock)) {
    CO_TRY(co_await services.space.wait_for_admission(SpacePriority::kReclaim));
    inode->modify_fields();
    inode->serialize_if_dirty();
  }
  co_return {};
}

Task<Result<CheckedAccounts>> compare_accounts(const Volume& volume, QuotaManager& quotas) {
  CO_TRY(co_await quotas.wait_for_adoptions());
  const std::shared_ptr<const View> view = volume.view;
  CO_TRY(co_await quotas.collect_changes());
  QuotaAccounts earlier = CO_TRY(co_await read_all_quota_accounts(volume));
  const QuotaUsage usage = CO_TRY(co_await scan_usage(volume));
  CO_TRY(co_await quotas.collect_changes());
  const QuotaAccounts later = CO_TRY(co_await read_all_quota_accounts(volume));
  if (!std::ranges::equal(view->members, volume.view->members, {}, &Member::id, &Member::id)) {
    co_return make_error(EAGAIN, "the members changed during the check; repeat it");
  }
  CheckedAccounts accounts;
  for (const auto& [key, account] : later) {
    accounts[key] = {.counted = account.used,
                     .is_busy = account.change_count != earlier[key].change_count};
  }
  // The usage of an account that the table cannot store stays in the slot tables.
  const bool is_complete = CO_TRY(co_await quotas.can_store_all_accounts());
  for (const auto& [key, amount] : usage) {
    accounts[key].scanned = amount;
    accounts[key].is_busy |= !is_complete && !later.contains(key);
  }
  co_return accounts;
}

}  // namespace

Task<Result<>> convert_skipped_inodes(const NamespaceServices& services) {
  std::vector<InodeId> ids;
  CO_TRY(co_await scan_inodes(services.volume, [&](RecordNumber number, InodeFields fields) {
    if (is_skipped_by_conversion(fields, services.volume.superblock)) {
      ids.push_back({number, fields.generation});
    }
  }));
  for (const InodeId id : ids) {
    CO_TRY(
        co_await skip_if_freed_or_damaged("convert inode", id.number, convert_inode(services, id)));
  }
  co_return {};
}

Task<Result<CheckedAccounts>> check_quota_accounts(Volume& volume, QuotaManager& quotas,
                                                   bool repairs) {
  LockGuard guard;
  if (repairs) {
    guard = CO_TRY(co_await quotas.lock_exclusively(QuotaLock::kRepair));
  }
  CheckedAccounts accounts = CO_TRY(co_await compare_accounts(volume, quotas));
  // A node that is upgraded during the scan forgets the changes that have canceled each other.
  if (std::ranges::any_of(accounts, [](const auto& item) { return item.second.is_wrong(); })) {
    CheckedAccounts first = CO_TRY(co_await compare_accounts(volume, quotas));
    std::swap(first, accounts);
    for (auto& [key, account] : accounts) {
      account.is_busy |= account.is_wrong() && account.scanned - account.counted !=
                                                   first[key].scanned - first[key].counted;
    }
  }
  if (!repairs) {
    co_return accounts;
  }
  CO_TRY(co_await quotas.load_limits());
  std::vector<Task<Result<>>> corrections;
  for (const auto& [key, account] : accounts) {
    if (account.is_wrong() || quotas.get_ledger().get_limits().contains(key)) {
      corrections.push_back(quotas.correct_account(
          key, account.is_wrong() ? account.scanned - account.counted : QuotaAmount{}));
    }
  }
  CO_TRY(
      co_await run_all(volume.get_loop(), std::move(corrections), kMaxConcurrentCorrectionCount));
  co_return accounts;
}

}  // namespace rollfs
