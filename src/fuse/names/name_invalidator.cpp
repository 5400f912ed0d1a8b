#include "fuse/names/name_invalidator.h"

#include "fuse/names/inode_pruning.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

// Collects a batch for one thread, and lets a local unlink remove its name from the table first.
constexpr Duration kBatchDelay = 5ms;
constexpr Duration kPostponementDelay = 1s;
constexpr size_t kMaxBatchCount = 4;
// Each lookup can add one inode, so it must be able to release more than one.
constexpr size_t kLookupScanLength = 8;
// The limit also falls while there is no lookup, when file data needs the memory.
constexpr size_t kLimitChangeScanLength = 1024;
constexpr Duration kFullPruningInterval = 1s;
constexpr Duration kDirectoryExcessTimeout = 2s;
// A directory has twice the locks of a file, and three times its cached objects.
constexpr size_t kDirectoryWeight = 3;

}  // namespace

void NameInvalidator::release_inode(KernelInodeId inode, bool is_unlinked) {
  table_.get_inode(inode).is_unlinked |= is_unlinked && inode != 0;
  if (is_stopped_ || table_.get_inode(inode).names.empty()) {
    return;
  }
  queued_inodes_.push_back({inode, table_.get_inode(inode).id});
  start_batch();
}

void NameInvalidator::release_nameless_inode(KernelInodeId inode) {
  const KernelInode& state = table_.get_inode(inode);
  const Name name{FUSE_ROOT_ID, fmt::format(".rollfs-removed-{}", state.id.number)};
  if (state.is_unlinked && state.names.empty() && table_.find_name(name) == 0) {
    table_.set_name(name, inode);
    release_inode(inode);
  }
}

Task<> NameInvalidator::prune_unused_inode(KernelInodeId inode) {
  if (const KernelInode& state = table_.get_inode(inode);
      state.lookup_count > 0 && state.open_count == 0 && !is_stopped_) {
    std::ignore = co_await call_on_worker(
        workers_, [channel = channel_, inode] { return channel.prune_inodes(std::array{inode}); });
  }
}

Task<bool> NameInvalidator::try_pass_parent_locks(std::vector<Name> names) {
  constexpr Duration kTimeout = 50ms;
  const std::shared_ptr<WorkerThreads::Job> job = workers_.start_job([channel = channel_, names] {
    for (const Name& name : names) {
      channel.wait_for_inode_lock(name.parent);
    }
  });
  co_return co_await job->wait_until(loop_.get_time() + kTimeout);
}

void NameInvalidator::release_name(NameView name) {
  if (!is_stopped_) {
    queued_names_.push_back({name.parent, std::string(name.text)});
    start_batch();
  }
}

void NameInvalidator::start_batch() {
  if (!is_collecting_batch_ && background_tasks_.get_task_count() < kMaxBatchCount) {
    background_tasks_.spawn_inline(release_queued_inodes());
  }
}

void NameInvalidator::enforce_inode_limit() { release_excess_inodes(kLookupScanLength); }

void NameInvalidator::set_inode_limit(size_t count) {
  inode_limit_ = std::min(count, max_inode_count_);
  release_excess_inodes(kLimitChangeScanLength);
}

size_t NameInvalidator::get_directory_weight() const {
  // Only the second count includes freed files.
  const size_t count = table_.get_inode_count();
  return kDirectoryWeight * (count - std::min(count, table_.get_non_directory_count() + 1));
}

bool NameInvalidator::is_over_inode_limit() const {
  return !is_stopped_ && table_.get_non_directory_count() + get_directory_weight() >
                             inode_limit_ + evicted_inodes_.size();
}

// The dentry of an absent name keeps its directory in use, and has no inode to prune.
bool NameInvalidator::check_directory_excess() {
  const TimePoint now = loop_.get_time();
  const TimePoint start_time = std::exchange(directory_excess_start_, {}).value_or(now);
  const bool has_excess = get_directory_weight() > inode_limit_ + (inode_limit_ / 2);
  if (has_excess && now < start_time + kDirectoryExcessTimeout) {
    directory_excess_start_ = start_time;
  }
  return has_excess && !directory_excess_start_;
}

// The CLOCK algorithm.
void NameInvalidator::release_excess_inodes(size_t max_scan_length) {
  for (size_t step = 0; step < max_scan_length && is_over_inode_limit(); ++step) {
    eviction_cursor_ = (eviction_cursor_ + 1) % table_.get_id_limit();
    KernelInode& inode = table_.get_inode(eviction_cursor_);
    // Directories that are in use must not displace all files.
    const bool is_evictable = inode.is_directory
                                  ? eviction_cursor_ != FUSE_ROOT_ID
                                  : table_.get_non_directory_count() > inode_limit_ / 4;
    if (!std::exchange(inode.is_recently_used, false) && is_evictable && inode.open_count == 0 &&
        inode.lookup_count > 0) {
      evicted_inodes_.push_back(eviction_cursor_);
    }
  }
  if (!evicted_inodes_.empty() && !is_stopped_ && evictions_.get_task_count() == 0) {
    evictions_.spawn(prune_evicted_inodes());
  }
}

// Only the kernel knows whether a dentry is a mountpoint, or has an O_PATH descriptor.
Task<> NameInvalidator::prune_evicted_inodes() {
  while (!evicted_inodes_.empty()) {
    co_await sleep_for(loop_, kBatchDelay);
    const auto count = std::ssize(evicted_inodes_);
    const bool is_selective =
        co_await call_on_worker(workers_, [channel = channel_, inodes = evicted_inodes_,
                                           prunes_all = check_directory_excess(),
                                           device_number = worker_.get_device_number()] {
          if ((!prunes_all && channel.prune_inodes(inodes)) || !channel.is_connected()) {
            return true;
          }
          prune_all_dentries(device_number);
          return false;
        });
    if (is_selective) {
      evicted_inodes_.erase(evicted_inodes_.begin(), evicted_inodes_.begin() + count);
    } else {
      co_await sleep_for(loop_, kFullPruningInterval);
      evicted_inodes_.clear();
    }
  }
}

void NameInvalidator::stop() {
  is_stopped_ = true;
  background_tasks_.cancel_all();
  postponements_.cancel_all();
  evictions_.cancel_all();
}

Task<> NameInvalidator::release_queued_inodes() {
  while ((!queued_inodes_.empty() || !queued_names_.empty()) && !is_collecting_batch_) {
    is_collecting_batch_ = true;
    co_await sleep_for(loop_, kBatchDelay);
    is_collecting_batch_ = false;
    const auto inodes =
        released_inodes_.insert(released_inodes_.end(), std::exchange(queued_inodes_, {}));
    co_await prune_inodes(list_named_inodes(*inodes));
    postpone_closed_files(*inodes);
    co_await revalidate_names(list_named_inodes(*inodes));
    std::vector<Name> names = std::exchange(queued_names_, {});
    std::erase_if(names,
                  [&](const Name& name) { return !table_.get_inode(name.parent).is_unlinked; });
    for (const Name& name : names) {
      table_.remove_name(name);
    }
    std::vector<KernelInodeId> unlinked_inodes(names.size());
    for (const KernelInodeId inode : list_named_inodes(*inodes)) {
      std::ranges::move(table_.list_names(inode), std::back_inserter(names));
      unlinked_inodes.resize(names.size(), table_.get_inode(inode).is_unlinked ? inode : 0);
      table_.remove_names(inode);
    }
    released_inodes_.erase(inodes);
    if (!names.empty()) {
      co_await invalidate_batch(running_batches_.insert(running_batches_.end(), std::move(names)),
                                std::move(unlinked_inodes));
    }
  }
}

std::vector<KernelInodeId> NameInvalidator::list_named_inodes(
    const std::vector<QueuedInode>& queued_inodes) const {
  std::vector<KernelInodeId> inodes;
  for (const auto& [inode, id, was_postponed, is_inherited] : queued_inodes) {
    if (table_.get_inode(inode).id == id && !table_.get_inode(inode).names.empty()) {
      inodes.push_back(inode);
    }
  }
  return inodes;
}

Task<> NameInvalidator::prune_inodes(std::vector<KernelInodeId> inodes) {
  if (!inodes.empty() && co_await call_on_worker(workers_, [channel = channel_, inodes] {
        return channel.prune_inodes(inodes).has_value();
      })) {
    co_await sleep_for(loop_, kBatchDelay);  // For the FORGETs.
  }
}

// A closed file that survives pruning can be the source of a running link(), which the kernel would
// refuse once it has the link count of 0.
void NameInvalidator::postpone_closed_files(std::vector<QueuedInode>& inodes) {
  const auto postponed = std::ranges::partition(inodes, [&](const QueuedInode& queued) {
    const KernelInode& state = table_.get_inode(queued.inode);
    return queued.was_postponed || state.id != queued.id || state.names.empty() ||
           !(state.is_unlinked || queued.is_inherited) || state.is_directory ||
           state.open_count > 0;
  });
  if (!postponed.empty()) {
    postponements_.spawn(requeue_inodes(
        released_inodes_.emplace(released_inodes_.end(), postponed.begin(), postponed.end())));
    inodes.erase(postponed.begin(), postponed.end());
  }
}

Task<> NameInvalidator::requeue_inodes(InodeBatchList::iterator batch) {
  co_await sleep_for(loop_, kPostponementDelay);
  for (const QueuedInode& queued : *batch) {
    queued_inodes_.push_back({queued.inode, queued.id, /*was_postponed=*/true});
  }
  released_inodes_.erase(batch);
  start_batch();
}

// The first lookup stores the link count, so that the kernel ends the inotify watches when the
// second one drops the dentry. No other file can take a name in a removed directory.
Task<> NameInvalidator::revalidate_names(std::vector<KernelInodeId> inodes) {
  std::vector<std::pair<Name, KernelInodeId>> entries;
  for (const KernelInodeId inode : inodes) {
    for (const Name* name : table_.get_inode(inode).names) {
      if (!table_.get_inode(name->parent).is_unlinked) {
        entries.emplace_back(*name, inode);
      }
    }
  }
  if (entries.empty()) {
    co_return;
  }
  table_.reserve_ids(inodes);
  for (const auto& [name, inode] : entries) {
    for (const WorkerJobKind kind : {WorkerJobKind::kRevalidateName, WorkerJobKind::kDropName}) {
      if (table_.find_name(name) == inode) {
        co_await worker_.run_job({kind, name.parent, inode}, {.path = {{.name = name.text}}});
      }
    }
  }
  table_.release_ids(inodes);
}

// If a new file under the same name reused an identifier, the kernel would take that for deleted.
Task<> NameInvalidator::invalidate_batch(BatchList::iterator batch,
                                         std::vector<KernelInodeId> unlinked_inodes) {
  table_.reserve_ids(unlinked_inodes);
  const std::shared_ptr<WorkerThreads::Job> job = workers_.start_job(
      [channel = channel_, names = *batch, unlinked_inodes, are_ids_reserved = are_ids_reserved_] {
        for (size_t index = 0; index < names.size(); ++index) {
          if (unlinked_inodes[index] != 0 && *are_ids_reserved) {
            channel.delete_name(names[index].parent, names[index].text, unlinked_inodes[index]);
          } else {
            channel.invalidate_name(names[index].parent, names[index].text);
          }
        }
      });
  co_await job->wait();
  table_.release_ids(unlinked_inodes);
  running_batches_.erase(batch);
}

void NameInvalidator::save_state(StateWriter& writer) const {
  *std::exchange(are_ids_reserved_, std::make_shared<std::atomic<bool>>(true)) = false;
  std::vector<KernelInodeId> inodes = list_named_inodes(queued_inodes_);
  for (const std::vector<QueuedInode>& batch : released_inodes_) {
    std::ranges::copy(list_named_inodes(batch), std::back_inserter(inodes));
  }
  writer.write(inodes, running_batches_);
}

void NameInvalidator::restore_state(StateReader& reader) {
  for (const KernelInodeId inode : reader.read<std::vector<KernelInodeId>>()) {
    if (reader.require(inode < table_.get_id_limit(), "a released inode is unknown")) {
      queued_inodes_.push_back(
          {.inode = inode, .id = table_.get_inode(inode).id, .is_inherited = true});
    }
  }
  reader.read_into(running_batches_);
  for (auto batch = running_batches_.begin(); batch != running_batches_.end(); ++batch) {
    background_tasks_.spawn(resume_batch(batch));
  }
  background_tasks_.spawn(release_queued_inodes());
}

// release_inode() starts no task while kMaxBatchCount exist, so each one ends with the queue.
Task<> NameInvalidator::resume_batch(BatchList::iterator batch) {
  co_await invalidate_batch(batch, std::vector<KernelInodeId>(batch->size()));
  co_await release_queued_inodes();
}

}  // namespace rollfs
