// What the commands and statfs ask of the quotas.
#pragma once

#include "fs/damage/damage_monitor.h"
#include "fs/quota/project_assigner.h"
#include "fs/quota/quota_check.h"

namespace rollfs {

// `id` is a user ID, a group ID, or the inode number of a directory.
struct QuotaTarget {
  QuotaType type = QuotaType::kUser;
  uint64_t id = 0;
};

// A missing value stays as it is.
struct LimitChange {
  std::optional<int64_t> block_count;
  std::optional<int64_t> inode_count;
};

struct QuotaReport {
  QuotaKey key;
  std::string path;  // Of a project's directory, from the root of the volume. Empty if unknown.
  QuotaAmount used;
  std::optional<QuotaAmount> limit;
  bool is_being_assigned = false;  // `used` lacks a part of the tree.
};

struct SpaceSummary {
  std::optional<SpaceUsage> usage;
  std::optional<std::vector<QuotaReport>> quotas;
};

class QuotaService {
 public:
  QuotaService(const NamespaceServices& services, DamageMonitor& damage_monitor)
      : services_(services),
        volume_(services.volume),
        quotas_(services.quotas),
        damage_monitor_(damage_monitor) {
    quotas_.set_orphan_finisher(std::bind_front(&QuotaService::finish_orphans, this));
  }

  void start() { assigner_.start(); }
  void stop() { assigner_.stop(); }

  // Both return once every node enforces the result, and a tree has its project.
  Task<Result<>> set_limit(QuotaTarget target, LimitChange change);
  Task<Result<>> delete_limit(QuotaTarget target);
  // Also works if the top directory is gone. The remaining files then count toward no project.
  Task<Result<>> delete_project_limit(uint32_t project_id);

  // Has all nodes merge their usage. Returns false if one does not answer in time or cannot do
  // that.
  Task<bool> try_collect_usage();
  // For a directory, reports the project that contains it.
  Task<Result<QuotaReport>> read_report(QuotaTarget target);
  // Reports the accounts with a limit, and with `includes_unlimited` all others that are in use.
  Task<Result<std::vector<QuotaReport>>> read_reports(bool includes_unlimited);
  // For monitoring: disturbs no other node, and omits what it cannot read in time.
  Task<SpaceSummary> read_summary();
  Task<Result<CheckedAccounts>> check_accounts(bool repairs);

  // The usage of the volume, narrowed to the limits of the project of `id`.
  Task<Result<SpaceUsage>> get_space_usage(InodeId id);

 private:
  Task<> finish_orphans();
  struct CachedPath {
    std::string path;  // Empty if the directory has been removed.
    TimePoint expiry;
  };

  Task<Result<std::pair<InodeId, InodeFields>>> read_directory_fields(QuotaTarget target);
  Task<Result<>> store_limit(QuotaKey key, InodeId directory, LimitChange change,
                             std::optional<ProjectAssignment> assignment);
  Task<Result<>> erase_limit(QuotaKey key);
  // Requires QuotaLock::kAssignment.
  Task<Result<>> delete_tree_limit(InodeId id, InodeFields fields);
  Task<Result<uint32_t>> choose_project_id();
  Task<Result<std::vector<QuotaKey>>> list_removed_projects();
  Task<Result<>> load_path(InodeId directory);
  Task<Result<>> load_paths();
  Task<Result<QuotaReport>> make_report(QuotaKey key, QuotaAmount used);

  const NamespaceServices& services_;
  Volume& volume_;
  QuotaManager& quotas_;
  DamageMonitor& damage_monitor_;
  ProjectAssigner assigner_{services_};
  // Monitoring would otherwise take the locks of all ancestors at each poll.
  std::map<InodeId, CachedPath> paths_;
};

}  // namespace rollfs
