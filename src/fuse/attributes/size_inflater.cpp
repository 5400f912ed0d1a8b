#include "fuse/attributes/size_inflater.h"

#include <sys/resource.h>
#include <unistd.h>

#include "base/probe.h"
#include "base/scope_exit.h"
#include "fuse/caller/process_scan.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Each takes a thread.
constexpr size_t kMaxTaskCount = 32;

bool has_file_size_limit(uint32_t thread_id) {
  rlimit limit{};
  return thread_id != 0 &&
         ::prlimit(static_cast<pid_t>(thread_id), RLIMIT_FSIZE, nullptr, &limit) == 0 &&
         limit.rlim_cur != RLIM_INFINITY;
}

}  // namespace

void SizeInflater::handle_lease_expiry() {
  has_lease_ = false;
  tasks_.spawn(visit_open_inodes(&SizeInflater::inflate_without_lease));
}

void SizeInflater::handle_lease_renewal() {
  has_lease_ = true;
  tasks_.spawn(visit_open_inodes(&SizeInflater::restore_size));
}

Task<> SizeInflater::invalidate_size(KernelInodeId inode) {
  if (has_unknown_limits_ && can_inflate(inode)) {
    co_await find_inherited_limits();
  }
  if (const OpenCounts counts = descriptors_.get_counts(inode); counts.total > counts.write_only) {
    files_[inode].was_invalidated = true;
  }
  if (!can_inflate(inode)) {
    co_return;
  }
  co_await inflate_size(inode);
  // Gives the next append its position, unless another node changes the file again before it.
  if (files_.contains(inode) && std::exchange(files_.at(inode).has_new_append, false)) {
    synchronizer_.start_forced_update(inode);
  }
}

Task<> SizeInflater::disable() {
  is_enabled_ = false;
  co_await join();
  co_await visit_open_inodes(&SizeInflater::restore_size_permanently);
}

void SizeInflater::enable() {
  if (!std::exchange(is_enabled_, true)) {
    tasks_.spawn(visit_open_inodes(&SizeInflater::repeat_invalidation));
  }
}

void SizeInflater::record_appender(KernelInodeId inode, uint32_t thread_id) {
  if (descriptors_.get_counts(inode).total == 0) {
    return;
  }
  File& file = files_[inode];
  file.has_appender = file.has_new_append = true;
  file.has_size_limit |= has_file_size_limit(thread_id);
}

SizeInflater::File SizeInflater::get_file(KernelInodeId inode) const {
  const auto found = files_.find(inode);
  return found == files_.end() ? File() : found->second;
}

std::vector<KernelInodeId> SizeInflater::list_open_inodes() const {
  std::vector<KernelInodeId> inodes;
  for (const InodeId id : descriptors_.list_open_files()) {
    inodes.push_back(dependencies_.table.find_inode(id));
  }
  return inodes;
}

bool SizeInflater::can_inflate(KernelInodeId inode) const {
  const OpenCounts counts = descriptors_.get_counts(inode);
  return is_enabled_ && counts.total > counts.write_only && !get_file(inode).has_size_limit;
}

// The end of a filesystem cancels its calls, but not the inflation.
Task<> SizeInflater::inflate_size(KernelInodeId inode) {
  count_probe("fuse.open_size_inflated");
  // The identifier must not pass to another file before the STORE.
  ++dependencies_.table.get_inode(inode).lookup_count;
  dependencies_.table.get_inode(inode).metadata.attributes.record_discarded_reply();
  files_[inode].inflation_time = TimePoint::max();
  const auto finished = std::make_shared<WaitQueue>();
  inflations_.spawn(run_inflation(inode, finished));
  co_await finished->wait();
}

Task<> SizeInflater::run_inflation(KernelInodeId inode, std::shared_ptr<WaitQueue> finished) {
  co_await dependencies_.sizes.inflate_size(inode);
  if (files_.contains(inode)) {
    files_.at(inode).inflation_time = dependencies_.loop.get_time();
  }
  forget_inode_(inode);
  finished->notify_all();
}

// Most lapses end before another node changes the file, so a wrong position is the larger risk.
Task<Result<>> SizeInflater::inflate_without_lease(KernelInodeId inode) {
  if (!has_lease_ && can_inflate(inode) && !has_appender(inode)) {
    co_await inflate_size(inode);
  }
  co_return {};
}

Task<Result<>> SizeInflater::repeat_invalidation(KernelInodeId inode) {
  if (was_invalidated(inode)) {
    co_await invalidate_size(inode);
  }
  co_return co_await inflate_without_lease(inode);
}

Task<Result<>> SizeInflater::restore_size(KernelInodeId inode) {
  if (has_lease_ && descriptors_.get_counts(inode).total > 0 &&
      dependencies_.sizes.get_state(inode).is_inflated()) {
    synchronizer_.start_refetch(inode);
    co_await synchronizer_.wait_for_update(inode, synchronizer_.get_update_number(inode));
  }
  co_return {};
}

// An append that has taken an inflated offset holds the lock of the inode, and inflates it again.
Task<Result<>> SizeInflater::restore_size_permanently(KernelInodeId inode) {
  for (bool is_restored = false; !is_restored && get_inflation_time(inode) != TimePoint();) {
    CO_TRY(co_await restore_size(inode));
    const bool was_inflated = dependencies_.sizes.get_state(inode).is_inflated();
    const auto barrier = dependencies_.workers.start_job(
        [channel = dependencies_.channel, inode] { channel.wait_for_inode_lock(inode); });
    co_await barrier->wait();
    const CachedSize& cached = dependencies_.sizes.get_state(inode);
    is_restored = (!was_inflated && !cached.is_inflated()) || cached.is_unreachable || !has_lease_;
  }
  co_return {};
}

Task<> SizeInflater::visit_open_inodes(Task<Result<>> (SizeInflater::*visit)(KernelInodeId)) {
  std::vector<Task<Result<>>> visits;
  for (const KernelInodeId inode : list_open_inodes()) {
    visits.push_back((this->*visit)(inode));
  }
  std::ignore = co_await run_all(dependencies_.loop, std::move(visits), kMaxTaskCount);
}

void SizeInflater::save_state(SnapshotWriter& writer) const {
  writer.write(has_unknown_limits_);
  writer.write_count(files_.size());
  for (const auto& [inode, file] : files_) {
    writer.write(inode, file.was_invalidated, file.has_appender, file.has_size_limit,
                 file.inflation_time != TimePoint());
  }
}

void SizeInflater::restore_state(SnapshotReader& reader) {
  files_.clear();
  reader.read_into(has_unknown_limits_);
  for (size_t count = reader.read_count(); count > 0; --count) {
    const auto inode = reader.read<KernelInodeId>();
    File& file = files_[inode];
    reader.read_into(file.was_invalidated, file.has_appender, file.has_size_limit);
    file.has_new_append = file.has_appender;
    if (reader.read<bool>()) {
      assume_inflated_size(inode);
    }
  }
}

void SizeInflater::inherit_files() {
  for (const KernelInodeId inode : list_open_inodes()) {
    has_unknown_limits_ = true;
    if (descriptors_.get_counts(inode).writable > 0) {
      record_appender(inode, /*thread_id=*/0);
    }
  }
}

Task<> SizeInflater::find_inherited_limits() {
  // The scan can wait for a page fault that waits for the caller.
  constexpr Duration kScanTimeout = 3s;
  ++scan_waiter_count_;
  const ScopeExit end_wait([this] { --scan_waiter_count_; });
  const Mutex::Guard guard = co_await scan_mutex_.lock();
  if (!has_unknown_limits_) {
    co_return;
  }
  const std::vector<InodeId> ids = descriptors_.list_open_files();
  std::set<RecordNumber> numbers;
  std::ranges::transform(ids, std::inserter(numbers, numbers.end()), &InodeId::number);
  const auto limited_numbers = std::make_shared<std::set<RecordNumber>>();
  const auto scan = dependencies_.workers.start_job([=, device = dependencies_.device_number] {
    for (const ProcessFileUse& use : find_file_uses(device, numbers)) {
      if (use.process_id != ::getpid() && has_file_size_limit(use.process_id)) {
        limited_numbers->insert(use.inode_number);
      }
    }
  });
  if (co_await scan->wait_until(dependencies_.loop.get_time() + kScanTimeout)) {
    for (const InodeId id : ids) {
      const KernelInodeId inode = dependencies_.table.find_inode(id);
      if (limited_numbers->contains(id.number) && descriptors_.get_counts(inode).total > 0) {
        files_[inode].has_size_limit = true;
      }
    }
  }
  has_unknown_limits_ = false;
}

Task<> SizeInflater::join() {
  constexpr Duration kPollInterval = 1ms;
  while (scan_waiter_count_ > 0) {
    co_await sleep_for(dependencies_.loop, kPollInterval);
  }
  co_await inflations_.join();
}

void SizeInflater::correct_lock_range(KernelInodeId inode, fuse_file_lock& range) const {
  constexpr uint64_t kMaxStart = CachedSize::kMinInflatedSize + (uint64_t{1} << 40U);
  if (get_inflation_time(inode) == TimePoint()) {
    return;
  }
  const uint64_t increment = dependencies_.sizes.get_state(inode).inflation_increment;
  if (range.start >= increment && range.start <= kMaxStart) {
    range.start -= increment;
    range.end -= range.end == INT64_MAX ? 0 : increment;
  }
}

void SizeInflater::recover_files() {
  inherit_files();
  for (const KernelInodeId inode : list_open_inodes()) {
    if (can_inflate(inode)) {
      assume_inflated_size(inode);
    }
  }
}

void SizeInflater::assume_inflated_size(KernelInodeId inode) {
  files_[inode].inflation_time = dependencies_.loop.get_time();
  dependencies_.sizes.get_state(inode).raise_max_size(kMaxFileSize + 1);
}

}  // namespace rollfs
