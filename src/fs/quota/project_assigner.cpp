#include "fs/quota/project_assigner.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/background_change.h"
#include "fs/system/inode_batches.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kDamageRetryInterval = 60s;
constexpr size_t kListingBatchSize = 512;
// Together they leave room in the command queue for the heartbeat and for file operations.
constexpr size_t kMaxConcurrentDirectoryCount = 4;
constexpr size_t kMaxConcurrentFileCount = 16;

// A further entry is from a move during the walk.
void remove_first(std::vector<InodeId>& directories, InodeId id) {
  if (const auto first = std::ranges::find(directories, id); first != directories.end()) {
    directories.erase(first);
  }
}

}  // namespace

// Loading the limits here also spares the next call that wait.
Task<> ProjectAssigner::resume_assignments() {
  while (true) {
    Duration delay = kPollInterval;
    if (co_await quotas_.load_limits() && quotas_.get_assignment() &&
        volume_.view->coordinator == volume_.get_node_id() &&
        !volume_.background_gate.is_closed()) {
      if (const Result<> result = co_await lock_and_finish_assignment(); !result) {
        log_warning("the assignment of a directory tree to its quota will be retried: {}",
                    result.error().to_string());
        delay = is_damage(result.error()) ? kDamageRetryInterval : delay;
      }
    }
    co_await sleep_for(volume_.get_loop(), delay);
  }
}

Task<Result<>> ProjectAssigner::lock_and_finish_assignment() {
  const LockGuard guard = CO_TRY(co_await quotas_.lock_exclusively(QuotaLock::kAssignment));
  co_return co_await finish_assignment();
}

Task<Result<>> ProjectAssigner::finish_assignment() {
  damaged_directories_.clear();
  finished_roots_.clear();
  const auto end_if_complete = [](QuotaLimits& stored) -> Result<> {
    if (stored.assignment && stored.assignment->pending_directories.empty()) {
      stored.assignment.reset();
    }
    return {};
  };
  while (true) {
    const QuotaLimits stored = CO_TRY(co_await quotas_.read_stored_limits());
    if (!stored.assignment) {
      co_return {};
    }
    assignment_ = *stored.assignment;
    creates_project_ = stored.find_project(assignment_.root).has_value();
    if (assignment_.pending_directories.empty()) {
      const BackgroundGate::Permit change = CO_TRY(begin_background_change(volume_));
      // This also recalls the grants, which were computed from a part of the usage.
      CO_TRY(co_await quotas_.change_limit({QuotaType::kProject, assignment_.new_project},
                                           end_if_complete));
      continue;
    }
    const auto next = std::ranges::find_if(assignment_.pending_directories, [this](InodeId id) {
      return !damaged_directories_.contains(id);
    });
    if (next == assignment_.pending_directories.end()) {
      co_return make_error(kErrorCorrupt,
                           "the last change of a directory's quota is incomplete, because "
                           "directory {} is damaged; it continues after `rollfs scrub start "
                           "--repair`",
                           assignment_.pending_directories.front().number);
    }
    CO_TRY(co_await assign_pending_directory(*next));
  }
}

Task<Result<>> ProjectAssigner::assign_pending_directory(InodeId root) {
  // Each move adds an entry, and one walk covers all that have preceded it.
  const auto entry_count = std::ranges::count(assignment_.pending_directories, root);
  CO_TRY(co_await defer_if_damaged(root, assign_tree(root)));
  const BackgroundGate::Permit change = CO_TRY(begin_background_change(volume_));
  co_return co_await quotas_.change_stored_limits([&](QuotaLimits& stored) -> Result<> {
    if (!stored.assignment) {
      return {};
    }
    std::vector<InodeId>& pending = stored.assignment->pending_directories;
    for (int index = 0; index < entry_count; ++index) {
      remove_first(pending, root);
    }
    std::ranges::copy_if(damaged_directories_, std::back_inserter(pending),
                         [&](InodeId id) { return std::ranges::count(pending, id) == 0; });
    return {};
  });
}

Task<Result<>> ProjectAssigner::defer_if_damaged(InodeId directory, Task<Result<>> task) {
  const Result<> result = co_await task;
  if (!result && is_damage(result.error())) {
    damaged_directories_.insert(directory);
    co_return {};
  }
  co_return !result && result.error().code == ESTALE ? Result<>() : result;
}

Task<Result<>> ProjectAssigner::assign_tree(InodeId root) {
  const InodeId parent = CO_TRY(co_await services_.inodes.read_fields(root)).parent;
  const uint32_t project_id = CO_TRY(co_await services_.inodes.read_fields(parent)).project_id;
  if (project_id != assignment_.new_project) {
    finished_roots_.clear();  // This walk can change any of them.
  } else if (finished_roots_.contains(root)) {
    co_return {};
  }
  unmarked_root_ = root;
  std::vector<ListedInode> directories{{root, parent, project_id}};
  // A directory that has its old project again can leave a moved tree without a new walk. The
  // successor of this node must then find it by itself.
  const bool stores_progress = root != assignment_.root;
  std::vector<StartedBatch> started_batches;
  while (!directories.empty()) {
    if (stores_progress) {
      CO_TRY(co_await store_progress(started_batches, directories));
    }
    std::vector<Task<Result<>>> tasks;
    for (; !directories.empty() && tasks.size() < kMaxConcurrentDirectoryCount;
         directories.pop_back()) {
      tasks.push_back(defer_if_damaged(directories.back().id,
                                       assign_directory(directories.back(), directories)));
    }
    CO_TRY(co_await run_all(volume_.get_loop(), std::move(tasks)));
  }
  if (project_id == assignment_.new_project && !unmarked_root_ && damaged_directories_.empty()) {
    finished_roots_.insert(root);
  }
  co_return stores_progress ? co_await store_progress(started_batches, {}) : Result<>();
}

Task<Result<>> ProjectAssigner::store_progress(std::vector<StartedBatch>& batches,
                                               std::span<const ListedInode> stack) {
  std::vector<InodeId> finished;
  for (; !batches.empty() && batches.back().stack_size >= stack.size(); batches.pop_back()) {
    std::ranges::copy(batches.back().directories, std::back_inserter(finished));
  }
  StartedBatch next{stack.size() - std::min(stack.size(), kMaxConcurrentDirectoryCount)};
  const BackgroundGate::Permit change = CO_TRY(begin_background_change(volume_));
  const Result<> result =
      co_await quotas_.change_stored_limits([&](QuotaLimits& stored) -> Result<> {
        if (!stored.assignment) {
          return {};
        }
        std::vector<InodeId>& pending = stored.assignment->pending_directories;
        for (const InodeId id : finished) {
          remove_first(pending, id);
        }
        for (const ListedInode& directory : stack.subspan(next.stack_size)) {
          pending.push_back(directory.id);
          next.directories.push_back(directory.id);
        }
        return {};
      });
  if (result) {
    batches.push_back(std::move(next));
  }
  // The walk must continue if the file of the limits is full.
  co_return !result && result.error().code == EFBIG ? Result<>() : result;
}

Task<Result<>> ProjectAssigner::assign_directory(ListedInode directory,
                                                 std::vector<ListedInode>& subdirectories) {
  const std::optional<uint32_t> project_id = CO_TRY(co_await mark_directory(directory));
  for (uint64_t key = 0; project_id && key < kHashKeyCount;) {
    const EntryBatch batch =
        CO_TRY(co_await read_entry_batch(services_, directory.id, key, kListingBatchSize));
    std::vector<ListedInode> files;
    files.reserve(batch.files.size());
    for (const InodeId id : batch.files) {
      files.push_back({id, directory.id, *project_id});
    }
    for (const InodeId id : batch.subdirectories) {
      subdirectories.push_back({id, directory.id, *project_id});
    }
    CO_TRY(co_await mark_files(std::move(files)));
    key = batch.next_key;
  }
  release_directory_locks(services_, directory.id);
  co_return {};
}

// The index lock excludes every call that has read the project of the directory.
Task<Result<std::optional<uint32_t>>> ProjectAssigner::mark_directory(ListedInode directory) {
  const BackgroundGate::Permit change = CO_TRY(begin_background_change(volume_));
  const LockedDirectory locked =
      CO_TRY(co_await services_.directories.lock(directory.id, LockMode::kExclusive));
  const LockedInode inode =
      CO_TRY(co_await services_.inodes.lock(directory.id, LockMode::kExclusive));
  const bool is_root = directory.id == assignment_.root;
  if (const InodeFields& fields = inode->get_fields();
      !is_root && (fields.is_project_root || fields.parent != directory.parent)) {
    co_return std::nullopt;
  }
  CO_TRY(co_await services_.space.wait_for_admission(SpacePriority::kReclaim));
  count_probe("fs.quota_directory_assigned");
  unmarked_root_.reset();
  InodeFields& fields = inode->modify_fields();
  fields.is_project_root = is_root && creates_project_;
  const bool has_own_project = fields.is_project_root || directory.id == kRootInode;
  fields.project_id = has_own_project ? assignment_.new_project : directory.project_id;
  inode->serialize_if_dirty();
  co_return fields.project_id;
}

Task<Result<>> ProjectAssigner::mark_files(std::vector<ListedInode> files) {
  const BackgroundGate::Permit change = CO_TRY(begin_background_change(volume_));
  CO_TRY(co_await quotas_.load_limits());
  std::vector<Task<Result<>>> tasks;
  std::vector<InodeId> ids;
  for (const ListedInode& file : files) {
    tasks.push_back(skip_if_freed_or_damaged("assign inode", file.id.number, mark_file(file)));
    ids.push_back(file.id);
  }
  CO_TRY(co_await run_all(volume_.get_loop(), std::move(tasks), kMaxConcurrentFileCount));
  co_return co_await flush_and_release_inodes(services_, std::move(ids));
}

Task<Result<>> ProjectAssigner::mark_file(ListedInode file) {
  const LockedInode inode = CO_TRY(co_await services_.inodes.lock(file.id, LockMode::kExclusive));
  const InodeFields& fields = inode->get_fields();
  const bool has_moved = fields.link_count == 1 && !fields.has_removed_link &&
                         fields.last_parent != 0 && fields.last_parent != file.parent.number;
  // Another of its names can be in the assigned tree, or in a third project.
  const bool keeps_project =
      fields.link_count > 1 && fields.project_id != assignment_.old_project &&
      (fields.project_id == 0 || fields.project_id == assignment_.new_project ||
       quotas_.get_ledger().get_limits().contains({QuotaType::kProject, fields.project_id}));
  if (fields.project_id != file.project_id && !has_moved && !keeps_project) {
    CO_TRY(co_await services_.space.wait_for_admission(SpacePriority::kReclaim));
    inode->modify_fields().project_id = file.project_id;
    inode->serialize_if_dirty();
  }
  co_return {};
}

}  // namespace rollfs
