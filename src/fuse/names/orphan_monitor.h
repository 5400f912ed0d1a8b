// Makes the kernel forget the unlinked files that no process uses.
#pragma once

#include <set>

#include "fuse/names/name_invalidator.h"
#include "fuse/state/count_reconciler.h"

namespace rollfs {

// Invalidating its names normally suffices. This periodic check covers whatever else keeps the
// reference of such a file: a dentry that the table lacks or has got later, one in a directory, an
// inotify watch, or a lookup count that is too high.
class OrphanMonitor {
 public:
  struct Dependencies {
    EventLoop& loop;
    FuseChannel channel;
    WorkerThreads& workers;
    MountWorker& worker;
    const InodeTable& table;
    NameInvalidator& names;
    CountReconciler& reconciler;
    dev_t device_number = 0;
    std::function<bool()> is_serving;
  };

  explicit OrphanMonitor(Dependencies dependencies)
      : dependencies_(std::move(dependencies)), tasks_(dependencies_.loop) {}

  // Invalidates the names of `id`, which has no link, and checks it until the table loses it.
  void add_orphan(InodeId id);
  // Call for a table from another daemon, whose orphans are among the inodes without a name.
  void add_nameless_inodes();

 private:
  void start_checks();
  Task<> run_checks();
  // Erases the inodes that need no further check, and returns the others that have no descriptor.
  std::set<InodeId> list_closed_inodes();
  // Releases the names in `directories`, and returns their inodes.
  std::vector<KernelInodeId> release_entries(const std::set<KernelInodeId>& directories);
  Task<> release_inodes(std::vector<InodeId> ids);
  Task<bool> try_refresh_link_count(InodeId id);

  Dependencies dependencies_;
  std::set<InodeId> orphans_;
  std::set<InodeId> nameless_inodes_;  // These may have links.
  // Their absent names from another daemon are unknown, so the removal of each can need one pruning
  // of all dentries.
  std::set<InodeId> inherited_directories_;
  TimePoint next_full_pruning_time_;
  TaskScope tasks_;
};

}  // namespace rollfs
