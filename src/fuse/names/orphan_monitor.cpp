#include "fuse/names/orphan_monitor.h"

#include "fuse/names/inode_pruning.h"

namespace rollfs {
namespace {

constexpr Duration kCheckInterval = 3s;
constexpr Duration kFullPruningInterval = 30s;

}  // namespace

void OrphanMonitor::add_orphan(InodeId id) {
  dependencies_.names.release_inode(dependencies_.table.find_inode(id), /*is_unlinked=*/true);
  nameless_inodes_.erase(id);
  orphans_.insert(id);
  start_checks();
}

void OrphanMonitor::add_nameless_inodes() {
  const InodeTable& table = dependencies_.table;
  for (KernelInodeId inode = FUSE_ROOT_ID + 1; inode < table.get_id_limit(); ++inode) {
    if (const KernelInode& state = table.get_inode(inode);
        state.lookup_count > 0 && state.names.empty()) {
      nameless_inodes_.insert(state.id);
    }
    if (const KernelInode& state = table.get_inode(inode); state.is_directory) {
      inherited_directories_.insert(state.id);
    }
  }
  start_checks();
}

void OrphanMonitor::start_checks() {
  if (tasks_.get_task_count() == 0) {
    tasks_.spawn(run_checks());
  }
}

// A FORGET follows the last close at once, so only a file that is closed at two checks needs help.
Task<> OrphanMonitor::run_checks() {
  for (std::set<InodeId> closed_ids; !orphans_.empty() || !nameless_inodes_.empty();) {
    co_await sleep_for(dependencies_.loop, kCheckInterval);
    const std::set<InodeId> previous_ids = std::exchange(closed_ids, list_closed_inodes());
    std::vector<InodeId> ids;
    std::ranges::set_intersection(previous_ids, closed_ids, std::back_inserter(ids));
    if (!ids.empty() && dependencies_.is_serving()) {
      co_await release_inodes(std::move(ids));
    }
  }
}

std::set<InodeId> OrphanMonitor::list_closed_inodes() {
  const InodeTable& table = dependencies_.table;
  // A lookup clears `is_unlinked` if a failure has undone the removal.
  std::erase_if(orphans_,
                [&](InodeId id) { return !table.get_inode(table.find_inode(id)).is_unlinked; });
  std::erase_if(nameless_inodes_, [&](InodeId id) {
    return table.find_inode(id) == 0 || !table.get_inode(table.find_inode(id)).names.empty();
  });
  std::set<InodeId> ids;
  for (const std::set<InodeId>* monitored_ids : {&orphans_, &nameless_inodes_}) {
    std::ranges::copy_if(*monitored_ids, std::inserter(ids, ids.end()), [&](InodeId id) {
      return table.get_inode(table.find_inode(id)).open_count == 0;
    });
  }
  return ids;
}

// The dentry of a file that another node has moved stays in its old parent.
std::vector<KernelInodeId> OrphanMonitor::release_entries(
    const std::set<KernelInodeId>& directories) {
  const InodeTable& table = dependencies_.table;
  std::vector<KernelInodeId> inodes;
  for (KernelInodeId inode = 0; inode < table.get_id_limit() && !directories.empty(); ++inode) {
    for (const Name* name : table.get_inode(inode).names) {
      if (directories.contains(name->parent) && table.get_inode(inode).open_count == 0) {
        dependencies_.names.release_name(*name);
        inodes.push_back(inode);
      }
    }
  }
  return inodes;
}

// The kernel ends the watches of an inode when it drops a dentry while the cached link count is 0.
// A refetch stores that count, and opens and drops a dentry if there is none. For a directory, or
// without root, that takes a temporary name, to which the kernel would move a directory in use.
Task<> OrphanMonitor::release_inodes(std::vector<InodeId> ids) {
  const InodeTable& table = dependencies_.table;
  std::vector<KernelInodeId> inodes;
  std::vector<InodeId> refreshed_ids;
  bool has_files = false;
  std::set<KernelInodeId> directories;
  for (const InodeId id : ids) {
    const KernelInodeId inode = inodes.emplace_back(table.find_inode(id));
    if (!table.get_inode(inode).names.empty()) {
      dependencies_.names.release_inode(inode, /*is_unlinked=*/true);
    } else if (!dependencies_.channel.invalidate_attributes(inode)) {
      dependencies_.reconciler.suspect_inode(inode);
    } else if (table.get_inode(inode).is_directory) {
      directories.insert(inode);
      if (table.get_inode(inode).is_unlinked) {
        refreshed_ids.push_back(id);
      }
    } else {
      refreshed_ids.push_back(id);
      has_files = true;
    }
  }
  std::ranges::copy(release_entries(directories), std::back_inserter(inodes));
  const TimePoint now = dependencies_.loop.get_time();
  const auto is_inherited = [&](InodeId id) { return inherited_directories_.contains(id); };
  const bool has_inherited_directories = std::ranges::any_of(refreshed_ids, is_inherited);
  const bool may_prune_all =
      (has_files || has_inherited_directories) && now >= next_full_pruning_time_;
  if (may_prune_all) {
    next_full_pruning_time_ = now + kFullPruningInterval;
    for (const InodeId id : refreshed_ids) {
      inherited_directories_.erase(id);
    }
  }
  std::vector<InodeId> unreachable_ids;
  for (const InodeId id : refreshed_ids) {
    if (!co_await try_refresh_link_count(id)) {
      unreachable_ids.push_back(id);
    }
  }
  const std::shared_ptr<WorkerThreads::Job> pruning = dependencies_.workers.start_job(
      [channel = dependencies_.channel, device = dependencies_.device_number, inodes, may_prune_all,
       has_inherited_directories] {
        if ((!channel.prune_inodes(inodes) || has_inherited_directories) && may_prune_all) {
          prune_all_dentries(device);
        }
      });
  co_await pruning->wait();
  for (const InodeId id : unreachable_ids) {
    dependencies_.names.release_nameless_inode(table.find_inode(id));
  }
}

// Also returns true for an unreachable directory that may have a dentry.
Task<bool> OrphanMonitor::try_refresh_link_count(InodeId id) {
  MountWorker& worker = dependencies_.worker;
  const KernelInodeId inode = dependencies_.table.find_inode(id);
  const bool is_directory = dependencies_.table.get_inode(inode).is_directory;
  co_return inode == 0 ||
      (co_await worker.run_job(WorkerJobKind::kRefreshAttributes, inode)).error_code == 0 ||
      (is_directory &&
       (co_await worker.run_job(WorkerJobKind::kOpenHandle, inode)).error_code != ESTALE);
}

}  // namespace rollfs
