#include "fuse/data/split_calls.h"

#include <unistd.h>

#include <climits>

#include "base/probe.h"
#include "fs/snapshot/snapshot_id.h"
#include "fuse/host/file_transfers.h"
#include "fuse/state/request_queue.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

// A smaller request is full only for many short iovec segments. An inspection would multiply its
// cost.
constexpr size_t kMinInspectedSize = Filesystem::kMaxTransferSize / 2;
// While the call runs in the kernel, or in a step that can be waiting for its own lock.
constexpr Duration kIdleTimeout = 2s;
// While a part waits for its turn, for the disk, or for the eviction of a watcher of the size.
constexpr Duration kTransferTimeout = 20s;
// An older call keeps no lock after its current part. Otherwise its node would count as stuck, and
// a freeze or a live upgrade would time out.
constexpr Duration kMaxCallAge = 5s;
constexpr Duration kExpiryPollInterval = 100ms;

bool is_write(const Request& request) { return request.header.opcode == FUSE_WRITE; }

// Returns nothing unless `request` is a READ or WRITE of a program's buffer.
std::optional<FileRange> get_transfer_range(const Request& request) {
  if (is_write(request) && !request.is_write_back()) {
    const auto input = request.get_argument<fuse_write_in>();
    return FileRange{input.offset, input.offset + input.size};
  }
  if (request.header.opcode == FUSE_READ && !request.is_page_read()) {
    const auto input = request.get_argument<fuse_read_in>();
    return FileRange{input.offset, input.offset + input.size};
  }
  return std::nullopt;
}

uint64_t get_call_size(const FileTransfer& transfer) {
  const uint64_t max_size = INT_MAX / ::getpagesize() * ::getpagesize();  // MAX_RW_COUNT
  return std::min(transfer.get_size(), max_size);
}

// False if the WRITE `part` is known to be the first request of the append `transfer`.
bool may_be_later_part(const FileTransfer& transfer, const BlockedTransfer& part,
                       const LockHistory& history) {
  // The position of a descriptor is the end of its last finished call.
  if (transfer.offset == part.offset ||
      (history.last_write_thread_id != 0 &&
       std::cmp_not_equal(history.last_write_thread_id, part.thread_id)) ||
      !history.may_continue_append(part.offset, part.size, transfer.buffers.size())) {
    return false;
  }
  // check_kernel_limits() has ensured this number of pages.
  const std::vector<uint64_t> sizes = transfer.list_request_sizes(
      get_call_size(transfer), Filesystem::kMaxTransferSize / ::getpagesize());
  const auto matches_history = [&](uint64_t previous_size, uint64_t size) {
    return previous_size <= history.last_write_size.value_or(UINT32_MAX) && size == part.size;
  };
  return sizes.empty() || sizes.front() != part.size ||
         std::ranges::adjacent_find(sizes, matches_history) != sizes.end();
}

}  // namespace

void SplitCalls::observe_request(Request& request) {
  const auto found = calls_.find({request.header.nodeid, request.header.pid});
  if (found == calls_.end()) {
    return;
  }
  Call& call = found->second;
  if (const std::optional<FileRange> range = get_transfer_range(request);
      range && is_write(request) == (call.change != nullptr) && range->begin == call.next_offset &&
      range->end <= call.end_offset) {
    request.call_lock = call.lock;
    call.remaining_time = kTransferTimeout;
  } else {
    calls_.erase(found);
  }
}

void SplitCalls::record_admission(const Request& request) { set_timeout(request, kIdleTimeout); }

bool SplitCalls::may_be_part(const Request& request) {
  const FileRange range = get_transfer_range(request).value_or(FileRange{0, 0});
  return request.has_call_lock() ||
         (range.end - range.begin >= kMinInspectedSize && request.header.pid != 0);
}

Task<Result<size_t>> SplitCalls::execute_part(Filesystem& filesystem, InodeId id, Request& request,
                                              std::function<Task<Result<size_t>>()> transfer) {
  // The repetition of an interrupted WRITE follows its receipt.
  if (!request.has_call_lock() && !is_snapshot_inode(id) &&
      !may_have_effect(get_receipt(request))) {
    CO_TRY(co_await begin_call(filesystem, id, request));
  }
  const FileRange range = *get_transfer_range(request);
  std::shared_ptr<WritablePages::ChangeGuard> change;
  if (Call* call = find_call(request)) {
    change = call->change;
    call->remaining_time = kTransferTimeout;
    request.ends_call = range.end == call->end_offset;
  }
  const Result<size_t> size = co_await transfer();
  if (Call* call = find_call(request);
      call != nullptr && call->age < kMaxCallAge &&
      (size ? *size == range.end - range.begin && !request.ends_call
            : size.error().code == kErrorNotAtEnd)) {
    call->next_offset = range.end;
    call->remaining_time = kIdleTimeout;
  } else {
    end_call(request);
  }
  co_return size;
}

void SplitCalls::end_call(const Request& request) {
  if (find_call(request) != nullptr) {
    calls_.erase({request.header.nodeid, request.header.pid});
  }
}

Task<> SplitCalls::wait_for_calls() {
  constexpr Duration kPollInterval = 1ms;
  while (has_calls()) {
    co_await sleep_for(loop_, kPollInterval);
  }
}

bool SplitCalls::has_writes() const {
  return std::ranges::any_of(calls_,
                             [](const auto& entry) { return entry.second.change != nullptr; });
}

// The filesystem can have the last reference to a lock.
SplitCalls::Call* SplitCalls::find_call(const Request& request) {
  const auto found = calls_.find({request.header.nodeid, request.header.pid});
  return found != calls_.end() && found->second.lock == request.call_lock.lock() ? &found->second
                                                                                 : nullptr;
}

void SplitCalls::set_timeout(const Request& request, Duration timeout) {
  if (Call* call = find_call(request)) {
    call->remaining_time = timeout;
  }
}

// Yields nothing unless `request` is known to be the first one of its call.
Task<std::optional<uint64_t>> SplitCalls::find_call_size(InodeId id, const Request& request) {
  const FileRange range = *get_transfer_range(request);
  const BlockedTransfer part{static_cast<pid_t>(request.header.pid), device_number_, id.number,
                             range.begin, range.end - range.begin};
  if (is_single_buffer_call(try_read_blocked_system_call(part.thread_id), part.size)) {
    co_return part.size;
  }
  const LockHistory history = size_updater_.get_lock_history(request.header.nodeid);
  const auto direction = is_write(request) ? TransferDirection::kWrite : TransferDirection::kRead;
  std::vector<FileTransfer> transfers = co_await call_on_worker(
      size_updater_.get_services().threads, std::bind_front(list_file_transfers, part, direction));
  std::erase_if(transfers, [&](const FileTransfer& transfer) {
    const bool is_append =
        is_write(request) &&
        transfer.is_append((request.get_argument<fuse_write_in>().flags & O_APPEND) != 0);
    return transfer.get_size() < part.size ||
           (is_append ? may_be_later_part(transfer, part, history)
                      : transfer.offset != part.offset);
  });
  if (transfers.size() != 1) {
    co_return std::nullopt;
  }
  co_return get_call_size(transfers.front());
}

Task<Result<>> SplitCalls::begin_call(Filesystem& filesystem, InodeId id, Request& request) {
  const FileRange range = *get_transfer_range(request);
  const std::optional<uint64_t> size = co_await find_call_size(id, request);
  request.ends_call = size == range.end - range.begin;
  if (!size || request.ends_call) {
    co_return {};
  }
  RetainedLock lock = CO_TRY(co_await filesystem.retain_lock(id, is_write(request)));
  // The thread of an abandoned request has left its call.
  if (!lock || get_pending_request(request).state != RequestState::kRunning) {
    co_return {};
  }
  count_probe("fuse.split_call_locked");
  const KernelInodeId inode = request.header.nodeid;
  request.call_lock = lock;
  calls_[{inode, request.header.pid}] = {
      .lock = std::move(lock),
      .change = is_write(request)
                    ? std::make_shared<WritablePages::ChangeGuard>(writable_pages_, inode)
                    : nullptr,
      .end_offset = range.begin + *size};
  if (expiry_task_.get_task_count() == 0) {
    expiry_task_.spawn(expire_calls());
  }
  co_return {};
}

Task<> SplitCalls::expire_calls() {
  while (!calls_.empty()) {
    co_await sleep_for(loop_, kExpiryPollInterval);
    for (auto call = calls_.begin(); call != calls_.end() && has_lease_();) {
      call->second.remaining_time -= kExpiryPollInterval;
      call->second.age += kExpiryPollInterval;
      if (call->second.remaining_time > 0s) {
        ++call;
      } else {
        count_probe("fuse.split_call_expired");
        call = calls_.erase(call);
      }
    }
  }
}

}  // namespace rollfs
