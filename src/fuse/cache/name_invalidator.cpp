#include "fuse/cache/name_invalidator.h"

namespace rollfs {
namespace {

// Collects a batch for one thread, and lets a local unlink remove its name from the table first.
constexpr Duration kBatchDelay = 5ms;
constexpr size_t kMaxBatchCount = 4;
// Each lookup can add one inode, so it must be able to release more than one.
constexpr size_t kLookupScanLength = 8;
// The limit also falls while there is no lookup, when file data needs the memory.
constexpr size_t kLimitChangeScanLength = 1024;

}  // namespace

void NameInvalidator::release_inode(KernelInodeId inode) {
  queue_inode(inode, /*is_kept_if_open=*/false);
}

void NameInvalidator::queue_inode(KernelInodeId inode, bool is_kept_if_open) {
  if (is_stopped_ || table_.get_inode(inode).names.empty()) {
    return;
  }
  queued_inodes_.push_back({inode, table_.get_inode(inode).id, is_kept_if_open});
  if (!is_collecting_batch_ && background_tasks_.get_task_count() < kMaxBatchCount) {
    background_tasks_.spawn_inline(release_queued_inodes());
  }
}

void NameInvalidator::enforce_inode_limit() { release_excess_inodes(kLookupScanLength); }

void NameInvalidator::set_inode_limit(size_t count) {
  inode_limit_ = std::min(count, max_inode_count_);
  release_excess_inodes(kLimitChangeScanLength);
}

bool NameInvalidator::is_over_inode_limit() const {
  size_t released_count = queued_inodes_.size();
  for (const std::vector<Name>& batch : running_batches_) {
    released_count += batch.size();
  }
  return table_.get_non_directory_count() > inode_limit_ + released_count;
}

// The CLOCK algorithm. Directories and open files are exempt, because the kernel reports the path
// of an invalidated name as deleted, which breaks getcwd().
void NameInvalidator::release_excess_inodes(size_t max_scan_length) {
  for (size_t step = 0; step < max_scan_length && is_over_inode_limit(); ++step) {
    eviction_cursor_ = (eviction_cursor_ + 1) % table_.get_id_limit();
    KernelInode& inode = table_.get_inode(eviction_cursor_);
    if (!std::exchange(inode.is_recently_used, false) && !inode.is_directory &&
        inode.open_count == 0) {
      queue_inode(eviction_cursor_, /*is_kept_if_open=*/true);
    }
  }
}

void NameInvalidator::stop() {
  is_stopped_ = true;
  background_tasks_.cancel_all();
}

Task<> NameInvalidator::release_queued_inodes() {
  while (!queued_inodes_.empty() && !is_collecting_batch_) {
    is_collecting_batch_ = true;
    co_await sleep_for(loop_, kBatchDelay);
    is_collecting_batch_ = false;
    std::vector<Name> names;
    for (const auto& [inode, id, is_kept_if_open] : std::exchange(queued_inodes_, {})) {
      const KernelInode& state = table_.get_inode(inode);
      if (state.id == id && (!is_kept_if_open || state.open_count == 0)) {
        std::ranges::move(table_.list_names(inode), std::back_inserter(names));
        table_.remove_names(inode);
      }
    }
    if (!names.empty()) {
      co_await invalidate_batch(running_batches_.insert(running_batches_.end(), std::move(names)));
    }
  }
}

Task<> NameInvalidator::invalidate_batch(BatchList::iterator batch) {
  const std::shared_ptr<WorkerThreads::Job> job =
      workers_.start_job([channel = channel_, names = *batch] {
        for (const Name& name : names) {
          channel.invalidate_name(name.parent, name.text);
        }
      });
  co_await job->wait();
  running_batches_.erase(batch);
}

void NameInvalidator::save_state(SnapshotWriter& writer) const {
  std::vector<KernelInodeId> inodes;
  for (const QueuedInode& queued : queued_inodes_) {
    // The format cannot express `is_kept_if_open`, and the successor enforces the limit itself.
    if (table_.get_inode(queued.inode).id == queued.id && !queued.is_kept_if_open) {
      inodes.push_back(queued.inode);
    }
  }
  writer.write(inodes, running_batches_);
}

void NameInvalidator::restore_state(SnapshotReader& reader) {
  for (const KernelInodeId inode : reader.read<std::vector<KernelInodeId>>()) {
    if (reader.require(inode < table_.get_id_limit(), "a released inode is unknown")) {
      queued_inodes_.push_back({inode, table_.get_inode(inode).id});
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
  co_await invalidate_batch(batch);
  co_await release_queued_inodes();
}

}  // namespace rollfs
