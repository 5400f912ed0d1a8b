// Gives every inode of a directory tree its new project, while the tree is in use.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

// It marks each directory before it lists it, so a new file either inherits the project or is
// listed. prepare_project_change() handles what moves meanwhile. Every step may be repeated.
class ProjectAssigner {
 public:
  explicit ProjectAssigner(const NamespaceServices& services)
      : services_(services), volume_(services.volume), quotas_(services.quotas) {}

  // From now on, the coordinator finishes any assignment whose node has failed.
  void start() { tasks_.spawn(resume_assignments()); }
  void stop() { tasks_.cancel_all(); }

  // Finishes the stored assignment, if any. Requires QuotaLock::kAssignment in EX. Damaged
  // directories stay pending, and make it fail with kErrorCorrupt after it has assigned the others.
  Task<Result<>> finish_assignment();

 private:
  // An inode as `parent`, whose project is `project_id`, has listed it.
  struct ListedInode {
    InodeId id;
    InodeId parent;
    uint32_t project_id = 0;
  };

  // Directories whose trees are finished once the stack of the walk has shrunk to `stack_size`.
  struct StartedBatch {
    size_t stack_size = 0;
    std::vector<InodeId> directories;
  };

  Task<> resume_assignments();
  Task<Result<>> lock_and_finish_assignment();
  // Replaces `root` in the stored assignment by the damaged directories of its tree.
  Task<Result<>> assign_pending_directory(InodeId root);
  // Ignores a freed directory, and adds a damaged one to `damaged_directories_`.
  Task<Result<>> defer_if_damaged(InodeId directory, Task<Result<>> task);
  Task<Result<>> assign_tree(InodeId root);
  // In the stored assignment, replaces the finished `batches` by the next one of `stack`.
  Task<Result<>> store_progress(std::vector<StartedBatch>& batches,
                                std::span<const ListedInode> stack);
  Task<Result<>> assign_directory(ListedInode directory, std::vector<ListedInode>& subdirectories);
  // Returns the project of the directory's entries, or nothing if the walk does not enter it.
  Task<Result<std::optional<uint32_t>>> mark_directory(ListedInode directory);
  Task<Result<>> mark_files(std::vector<ListedInode> files);
  Task<Result<>> mark_file(ListedInode file);

  const NamespaceServices& services_;
  Volume& volume_;
  QuotaManager& quotas_;
  ProjectAssignment assignment_;
  std::set<InodeId> damaged_directories_;  // Those that the running call has found.
  // The trees to which the running call has given the new project. What enters them later gets that
  // project or its own walk, so their moves within the project need none.
  std::set<InodeId> finished_roots_;
  std::optional<InodeId> unmarked_root_;  // Of the running walk, until mark_directory() enters it.
  bool creates_project_ = false;          // Otherwise the tree joins the project of its parent.
  TaskScope tasks_{volume_.get_loop()};
};

}  // namespace rollfs
