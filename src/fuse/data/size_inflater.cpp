#include "fuse/data/size_inflater.h"

#include "base/probe.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Each takes a thread.
constexpr size_t kMaxTaskCount = 32;
// Each takes about 3 KiB, and its job delays those that a request needs.
constexpr size_t kMaxDeflationCount = 256;
// The holder of the lock can be a call whose request does not show that, such as unlink(). The size
// is then inflated all the same, before any node can evict this one.
constexpr Duration kLockTimeout = 1s;
constexpr Duration kLockPollInterval = 5ms;

}  // namespace

// No other node can resize a private file. It keeps its name until the unlink is durable.
void SizeInflater::handle_lease_expiry() {
  deflation_queue_.clear();
  const Filesystem* const filesystem = guard_.get_filesystem();
  std::vector<KernelInodeId> inodes = list_readable_inodes();
  std::erase_if(inodes, [&](KernelInodeId inode) {
    const KernelInode& file = services_.table.get_inode(inode);
    return filesystem != nullptr && file.names.empty() && filesystem->is_private_file(file.id) &&
           !size_updater_.get_state(inode).is_inflated();
  });
  tasks_.spawn_inline(inflate_sizes(std::move(inodes)));
}

void SizeInflater::handle_lease_renewal() {
  tasks_.cancel_all();
  deflation_queue_.clear();
  for (const auto& [inode, increment] : increments_) {
    size_updater_.change_state(inode, [](CachedSize& state) { state.set_inflation(false); });
    deflation_queue_.push_back(inode);
  }
  std::ranges::partition(deflation_queue_,
                         [this](auto inode) { return !appended_inodes_.contains(inode); });
  for (size_t count = 0; count < kMaxDeflationCount && !deflation_queue_.empty(); ++count) {
    tasks_.spawn_inline(deflate_sizes());
  }
}

// A request that needs the size of a queued file lowers it itself.
Task<> SizeInflater::deflate_sizes() {
  while (!deflation_queue_.empty()) {
    const KernelInodeId inode = deflation_queue_.back();
    deflation_queue_.pop_back();
    if (increments_.contains(inode)) {
      size_updater_.change_state(inode, [](CachedSize& state) { state.lower_to(kMaxFileSize); });
      co_await size_updater_.wait_for_state(inode, std::not_fn(&CachedSize::is_lowering),
                                            services_.loop.get_time() + kLockTimeout);
    }
  }
}

void SizeInflater::record_close(KernelInodeId inode) {
  appended_inodes_.erase(inode);
  increments_.erase(inode);
}

std::vector<KernelInodeId> SizeInflater::list_readable_inodes() const {
  std::vector<KernelInodeId> inodes;
  for (const InodeId id : descriptors_.list_open_files()) {
    const KernelInodeId inode = services_.table.find_inode(id);
    if (const OpenCounts counts = descriptors_.get_counts(inode);
        counts.total > counts.write_only && !services_.table.get_inode(inode).is_immutable) {
      inodes.push_back(inode);
    }
  }
  return inodes;
}

// The worker has a limited number of threads, so the files with known appenders come first.
Task<> SizeInflater::inflate_sizes(std::vector<KernelInodeId> inodes) {
  std::ranges::partition(inodes, [this](auto inode) { return appended_inodes_.contains(inode); });
  const TimePoint deadline = services_.loop.get_time() + kLockTimeout;
  size_t holder_count = 0;
  std::vector<Task<Result<>>> inflations;
  std::vector<Task<Result<>>> late_inflations;
  for (const KernelInodeId inode : inodes) {
    std::shared_ptr<WorkerJob> holder;
    if (descriptors_.get_counts(inode).writable > 0 &&
        holder_count++ < get_max_running_count(WorkerJobKind::kHoldInodeLock)) {
      holder = services_.worker.start_job(WorkerJobKind::kHoldInodeLock, inode);
    }
    // These can wait for a page whose write-back is withheld.
    const bool may_be_dirty =
        services_.table.get_inode(inode).read_write_count > 0 && services_.pages.has_pages(inode);
    (may_be_dirty ? late_inflations : inflations)
        .push_back(inflate_size(inode, std::move(holder), deadline));
  }
  std::ranges::move(late_inflations, std::back_inserter(inflations));
  std::ignore = co_await run_all(services_.loop, std::move(inflations), kMaxTaskCount);
}

Task<Result<>> SizeInflater::inflate_size(KernelInodeId inode,
                                          std::shared_ptr<WorkerJob> lock_holder,
                                          TimePoint deadline) {
  const auto is_locked = [&] { return size_updater_.get_state(inode).is_locked(); };
  while (lock_holder && !lock_holder->is_finished() && !is_locked() &&
         services_.loop.get_time() < deadline) {
    co_await size_updater_.wait_for_state(inode, &CachedSize::is_locked,
                                          services_.loop.get_time() + kLockPollInterval);
  }
  if (!is_locked()) {
    co_await size_updater_.wait_for_locked_call(inode,
                                                deadline);  // An lseek() can have yet to read it.
  }
  if (!size_updater_.get_state(inode).has_reader() ||
      services_.table.get_inode(inode).is_immutable) {
    co_return {};
  }
  count_probe("fuse.size_inflated");
  const uint64_t size = size_updater_.get_state(inode).get_final_min_size();
  uint64_t& increment = increments_.try_emplace(inode, CachedSize::kMinInflatedSize).first->second;
  if (size <= kMaxFileSize) {
    increment = CachedSize::inflate_size(size) - size;
  }
  services_.table.get_inode(inode).metadata.attributes.record_discarded_reply();
  guard_.record_inflation(inode);
  size_updater_.change_state(inode, [](CachedSize& state) { state.set_inflation(true); });
  co_await size_updater_.wait_for_state(
      inode, [](const CachedSize& state) { return !state.is_running(SizeStep::kStore); });
  co_return {};
}

void SizeInflater::correct_lock_range(KernelInodeId inode, fuse_file_lock& range) const {
  constexpr uint64_t kMaxStart = CachedSize::kMinInflatedSize + (uint64_t{1} << 40U);
  const auto found = increments_.find(inode);
  if (found != increments_.end() && range.start >= found->second && range.start <= kMaxStart) {
    range.start -= found->second;
    range.end -= range.end == INT64_MAX ? 0 : found->second;
  }
}

// The three constant fields are part of handover format 2.
void SizeInflater::save_state(StateWriter& writer) const {
  std::set<KernelInodeId> inodes = appended_inodes_;
  for (const auto& [inode, increment] : increments_) {
    inodes.insert(inode);
  }
  writer.write(false);
  writer.write_count(inodes.size());
  for (const KernelInodeId inode : inodes) {
    writer.write(inode, false, appended_inodes_.contains(inode), false,
                 increments_.contains(inode));
  }
}

void SizeInflater::restore_state(StateReader& reader) {
  std::ignore = reader.read<bool>();
  for (size_t count = reader.read_count(); count > 0; --count) {
    const auto inode = reader.read<KernelInodeId>();
    bool unused = false;
    bool has_appender = false;
    bool was_inflated = false;
    reader.read_into(unused, has_appender, unused, was_inflated);
    if (has_appender) {
      record_appender(inode);
    }
    if (was_inflated) {
      assume_inflated_size(inode);
    }
  }
}

void SizeInflater::recover_files() {
  for (const KernelInodeId inode : list_readable_inodes()) {
    assume_inflated_size(inode);
  }
}

void SizeInflater::assume_supervisor_inflation() {
  for (const RecordedEntry& entry :
       services_.table.get_record().list_entries(EntryKind::kInflatableSize)) {
    if (KernelInode& file = services_.table.get_inode(entry.inode); !file.is_immutable) {
      file.metadata.attributes.record_discarded_reply();
      assume_inflated_size(entry.inode, entry.value);
    }
  }
}

void SizeInflater::assume_inflated_size(KernelInodeId inode, uint64_t size) {
  increments_[inode] = CachedSize::inflate_size(size) - size;
  guard_.record_inflation(inode);
  size_updater_.change_state(inode,
                             [](CachedSize& state) { state.record_unguarded_size(INT64_MAX); });
}

}  // namespace rollfs
