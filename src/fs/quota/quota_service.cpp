#include "fs/quota/quota_service.h"

#include "fs/damage/path_finder.h"
#include "fs/snapshot/snapshot_id.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kCollectionTimeout = 2s;
constexpr Duration kSummaryTimeout = 500ms;
constexpr Duration kPathCacheDuration = 5min;

// Keeps `total` minus `free` equal to `used`, unless that exceeds the limit.
void apply_limit(uint64_t& total, uint64_t& free, int64_t limit, int64_t used) {
  if (limit != kUnlimited) {
    used = std::min(std::max<int64_t>(used, 0), limit);
    free = std::min<uint64_t>(free, limit - used);
    total = used + free;
  }
}

}  // namespace

Task<Result<std::pair<InodeId, InodeFields>>> QuotaService::read_directory_fields(
    QuotaTarget target) {
  if (is_snapshot_number(target.id)) {
    co_return make_error(EROFS, "a directory below .snapshots has no quota");
  }
  const InodeId id = CO_TRY(co_await services_.inodes.identify_inode(target.id));
  const InodeFields fields = CO_TRY(co_await services_.inodes.read_fields(id));
  if (!S_ISDIR(fields.mode)) {
    co_return make_error(ENOTDIR);
  }
  co_return std::pair(id, fields);
}

// The table keeps the account of every project that an inode can still have.
Task<Result<uint32_t>> QuotaService::choose_project_id() {
  QuotaAccounts accounts = CO_TRY(co_await read_all_quota_accounts(volume_));
  CO_TRY(co_await quotas_.load_limits());
  for (const auto& [key, limit] : quotas_.get_ledger().get_limits()) {
    accounts.try_emplace(key);
  }
  accounts.try_emplace({QuotaType::kProject, 0});
  co_return accounts.rbegin()->first.id + 1;
}

Task<Result<std::vector<QuotaKey>>> QuotaService::list_removed_projects() {
  std::vector<QuotaKey> keys;
  const std::map<QuotaKey, QuotaLimit> limits = quotas_.get_ledger().get_limits();
  for (const auto& [key, limit] : limits) {
    if (key.type == QuotaType::kProject) {
      const Result<InodeFields> fields = co_await services_.inodes.read_fields(limit.directory);
      if (!fields && fields.error().code == ESTALE) {
        keys.push_back(key);
      }
    }
  }
  const QuotaAccounts accounts = CO_TRY(co_await read_quota_accounts(volume_, keys));
  std::erase_if(keys, [&](QuotaKey key) { return !accounts.at(key).used.is_zero(); });
  co_return keys;
}

Task<Result<>> QuotaService::store_limit(QuotaKey key, InodeId directory, LimitChange change,
                                         std::optional<ProjectAssignment> assignment) {
  constexpr size_t kPruningInterval = 100;  // In limits.
  CO_TRY(co_await quotas_.load_limits());
  std::vector<QuotaKey> removed_projects;
  if (quotas_.get_ledger().get_limits().size() % kPruningInterval == 0) {
    removed_projects = CO_TRY(co_await list_removed_projects());
  }
  co_return co_await quotas_.change_limit(key, [&](QuotaLimits& stored) -> Result<> {
    for (const QuotaKey project : removed_projects) {
      stored.limits.erase(project);
    }
    QuotaLimit& limit = stored.limits[key];
    limit = {{change.block_count.value_or(limit.amount.block_count),
              change.inode_count.value_or(limit.amount.inode_count)},
             directory};
    if (stored.limits.size() > QuotaLimits::kMaxCount) {
      return make_error(ENOSPC, "a volume can have at most {} quotas", QuotaLimits::kMaxCount);
    }
    if (assignment) {
      stored.assignment = assignment;
    }
    return {};
  });
}

Task<Result<>> QuotaService::set_limit(QuotaTarget target, LimitChange change) {
  if (target.type != QuotaType::kProject) {
    co_return co_await store_limit({target.type, static_cast<uint32_t>(target.id)}, {}, change, {});
  }
  const LockGuard guard = CO_TRY(co_await quotas_.lock_exclusively(QuotaLock::kAssignment));
  CO_TRY(co_await assigner_.finish_assignment());
  const auto [id, fields] = CO_TRY(co_await read_directory_fields(target));
  uint32_t project_id = fields.project_id;
  std::optional<ProjectAssignment> assignment;
  if (!fields.is_project_root) {
    project_id = CO_TRY(co_await choose_project_id());
    assignment = {fields.project_id, project_id, id, {id}};
  }
  CO_TRY(co_await store_limit({QuotaType::kProject, project_id}, id, change, assignment));
  co_return co_await assigner_.finish_assignment();
}

Task<Result<>> QuotaService::delete_limit(QuotaTarget target) {
  if (target.type != QuotaType::kProject) {
    co_return co_await erase_limit({target.type, static_cast<uint32_t>(target.id)});
  }
  const LockGuard guard = CO_TRY(co_await quotas_.lock_exclusively(QuotaLock::kAssignment));
  CO_TRY(co_await assigner_.finish_assignment());
  const auto [id, fields] = CO_TRY(co_await read_directory_fields(target));
  if (!fields.is_project_root) {
    co_return make_error(ENOENT, "the directory has no quota of its own");
  }
  co_return co_await delete_tree_limit(id, fields);
}

Task<Result<>> QuotaService::delete_project_limit(uint32_t project_id) {
  const LockGuard guard = CO_TRY(co_await quotas_.lock_exclusively(QuotaLock::kAssignment));
  CO_TRY(co_await assigner_.finish_assignment());
  const QuotaKey key{QuotaType::kProject, project_id};
  const QuotaLimits stored = CO_TRY(co_await quotas_.read_stored_limits());
  if (const auto limit = stored.limits.find(key); limit != stored.limits.end()) {
    const InodeId id = limit->second.directory;
    const Result<InodeFields> fields = co_await services_.inodes.read_fields(id);
    if (!fields && is_damage(fields.error())) {
      co_return make_error(kErrorCorrupt,
                           "the top directory of project {} is damaged, so its tree cannot join "
                           "the quota above it; run `rollfs scrub start --repair` first, or "
                           "`rollfs fsck --repair` if the damage remains",
                           project_id);
    }
    if (!fields && fields.error().code != ESTALE) {
      co_return Failure(fields.error());
    }
    if (fields && fields->is_project_root && fields->project_id == project_id &&
        fields->link_count > 0) {
      co_return co_await delete_tree_limit(id, *fields);
    }
  }
  co_return co_await erase_limit(key);
}

Task<Result<>> QuotaService::erase_limit(QuotaKey key) {
  return quotas_.change_limit(key, [key](QuotaLimits& stored) -> Result<> {
    if (stored.limits.erase(key) == 0) {
      return make_error(ENOENT, "{} has no quota", key.to_string());
    }
    return {};
  });
}

Task<Result<>> QuotaService::delete_tree_limit(InodeId id, InodeFields fields) {
  const InodeFields parent = CO_TRY(co_await services_.inodes.read_fields(fields.parent));
  const QuotaKey key{QuotaType::kProject, fields.project_id};
  const ProjectAssignment assignment{key.id, id == kRootInode ? 0 : parent.project_id, id, {id}};
  CO_TRY(co_await quotas_.change_limit(key, [&](QuotaLimits& stored) -> Result<> {
    stored.limits.erase(key);
    stored.assignment = assignment;
    return {};
  }));
  co_return co_await assigner_.finish_assignment();
}

Task<bool> QuotaService::try_collect_usage() {
  paths_.clear();
  EventLoop& loop = volume_.get_loop();
  co_return !volume_.superblock.is_converting &&
      co_await run_with_timeout(loop, kCollectionTimeout, quotas_.collect_usage()) &&
      (co_await quotas_.can_store_all_accounts()).value_or(false);
}

// The collection does not name the account, but its caller holds the lock of that.
Task<> QuotaService::finish_orphans() {
  std::set<QuotaKey> limited_keys;
  for (const PendingOrphan& orphan : services_.orphans.list_orphans(SIZE_MAX)) {
    if (const std::shared_ptr<Inode> inode = services_.inodes.find(orphan.id.number)) {
      std::ranges::copy_if(
          get_quota_owners(inode->get_fields()), std::inserter(limited_keys, limited_keys.end()),
          [this](QuotaKey key) { return quotas_.get_ledger().get_limits().contains(key); });
    }
  }
  std::set<QuotaKey> recalled_keys;
  for (const QuotaKey key : limited_keys) {
    if (co_await quotas_.is_recalled(key)) {
      recalled_keys.insert(key);
    }
  }
  const auto is_recalled = [&](const InodeFields& fields) {
    return std::ranges::any_of(get_quota_owners(fields),
                               [&](QuotaKey key) { return recalled_keys.contains(key); });
  };
  co_await services_.orphans.finish_unused_orphans(is_recalled);
}

Task<Result<>> QuotaService::load_path(InodeId directory) {
  const Result<InodeFields> fields = co_await services_.inodes.read_fields(directory);
  Result<std::string> path;
  if (fields) {
    path = co_await find_path(services_, fields->parent.number, directory.number);
  }
  paths_[directory] = {path.value_or(""), volume_.get_loop().get_time() + kPathCacheDuration};
  co_return {};
}

// Loads all missing paths, but only a few expired ones, so that a poll stays short.
Task<Result<>> QuotaService::load_paths() {
  constexpr size_t kMaxConcurrentCount = 32;
  std::vector<Task<Result<>>> loads;
  for (const auto& [key, limit] : quotas_.get_ledger().get_limits()) {
    const auto found = paths_.find(limit.directory);
    if (key.type == QuotaType::kProject &&
        (found == paths_.end() || (found->second.expiry < volume_.get_loop().get_time() &&
                                   loads.size() < kMaxConcurrentCount))) {
      loads.push_back(load_path(limit.directory));
    }
  }
  return run_all(volume_.get_loop(), std::move(loads), kMaxConcurrentCount);
}

Task<Result<QuotaReport>> QuotaService::make_report(QuotaKey key, QuotaAmount used) {
  CO_TRY(co_await quotas_.load_limits());
  QuotaReport report{.key = key, .used = used};
  const std::map<QuotaKey, QuotaLimit>& limits = quotas_.get_ledger().get_limits();
  if (!limits.contains(key)) {
    co_return report;
  }
  report.limit = limits.at(key).amount;
  if (key.type == QuotaType::kProject) {
    const std::optional<ProjectAssignment>& assignment = quotas_.get_assignment();
    report.is_being_assigned = assignment && assignment->new_project == key.id;
    const InodeId directory = limits.at(key).directory;
    if (!paths_.contains(directory)) {
      CO_TRY(co_await load_path(directory));
    }
    report.path = paths_[directory].path;
  }
  co_return report;
}

Task<Result<QuotaReport>> QuotaService::read_report(QuotaTarget target) {
  QuotaKey key{target.type, static_cast<uint32_t>(target.id)};
  if (target.type == QuotaType::kProject) {
    key.id = CO_TRY(co_await read_directory_fields(target)).second.project_id;
    if (key.id == 0) {
      co_return make_error(ENOENT, "neither the directory nor any above it has a quota");
    }
  }
  const QuotaUsage usage = CO_TRY(co_await quotas_.read_usage({key}));
  co_return co_await make_report(key, usage.at(key));
}

Task<Result<std::vector<QuotaReport>>> QuotaService::read_reports(bool includes_unlimited) {
  std::vector<QuotaKey> keys;
  if (includes_unlimited) {
    const QuotaAccounts accounts = CO_TRY(co_await read_all_quota_accounts(volume_));
    for (const auto& [key, account] : accounts) {
      keys.push_back(key);
    }
  }
  CO_TRY(co_await quotas_.load_limits());
  for (const auto& [key, limit] : quotas_.get_ledger().get_limits()) {
    keys.push_back(key);
  }
  CO_TRY(co_await load_paths());
  const QuotaUsage usage = CO_TRY(co_await quotas_.read_usage(std::move(keys)));
  std::vector<QuotaReport> reports;
  for (const auto& [key, used] : usage) {
    QuotaReport report = CO_TRY(co_await make_report(key, used));
    const bool is_removed = key.type == QuotaType::kProject && report.path.empty();
    if (!used.is_zero() || (report.limit && !is_removed)) {
      reports.push_back(std::move(report));
    }
  }
  co_return reports;
}

Task<SpaceSummary> QuotaService::read_summary() {
  EventLoop& loop = volume_.get_loop();
  SpaceSummary summary;
  if (auto usage = co_await run_with_timeout(loop, kSummaryTimeout, services_.space.get_usage())) {
    summary.usage = *usage;
  }
  if (volume_.superblock.is_converting) {
    summary.quotas.emplace();
  } else if (auto quotas = co_await run_with_timeout(loop, kSummaryTimeout, read_reports(false))) {
    summary.quotas = std::move(*quotas);
  }
  co_return summary;
}

Task<Result<CheckedAccounts>> QuotaService::check_accounts(bool repairs) {
  if (repairs) {
    CO_TRY(co_await replace_damaged_quota_nodes(volume_));
    CO_TRY(co_await convert_skipped_inodes(services_));
  }
  CheckedAccounts accounts = CO_TRY(co_await check_quota_accounts(volume_, quotas_, repairs));
  if (repairs) {
    CO_TRY(co_await damage_monitor_.drop_quota_damage());
  }
  co_return accounts;
}

Task<Result<SpaceUsage>> QuotaService::get_space_usage(InodeId id) {
  SpaceUsage usage = CO_TRY(co_await services_.space.get_recent_usage());
  CO_TRY(co_await quotas_.load_limits());
  const std::map<QuotaKey, QuotaLimit>& limits = quotas_.get_ledger().get_limits();
  if (limits.empty() || limits.rbegin()->first.type != QuotaType::kProject) {
    co_return usage;
  }
  const Result<InodeFields> fields = co_await services_.inodes.read_fields(id);
  const QuotaKey key{QuotaType::kProject, fields ? fields->project_id : 0};
  if (limits.contains(key)) {
    const QuotaAmount limit = limits.at(key).amount;
    const QuotaAmount used = CO_TRY(co_await quotas_.read_usage({key})).at(key);
    apply_limit(usage.total_blocks, usage.free_blocks, limit.block_count, used.block_count);
    apply_limit(usage.total_inodes, usage.free_inodes, limit.inode_count, used.inode_count);
  }
  co_return usage;
}

}  // namespace rollfs
