#include "node/frontend/reference_restorer.h"

#include "base/log.h"
#include "base/probe.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentReferenceCount = 256;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 2s;
// How long the retries may delay the rejoin.
constexpr Duration kRetryWaitTimeout = 10s;

}  // namespace

ReferenceRestorer::ReferenceRestorer(EventLoop& loop, Filesystem& filesystem, KnownInodes& inodes)
    : loop_(loop),
      filesystem_(filesystem),
      inodes_(inodes),
      queued_ids_(inodes.list_unreferenced_inodes()),
      unfinished_count_(queued_ids_.size() + 1),
      retries_(loop),
      first_attempts_(loop) {
  while (!queued_ids_.empty() && first_attempts_.get_task_count() < kMaxConcurrentReferenceCount) {
    first_attempts_.spawn_inline(restore_queued_references());
  }
  record_completion();
}

void ReferenceRestorer::record_completion() {
  if (--unfinished_count_ == 0) {
    filesystem_.finish_restoration();
  }
}

Task<> ReferenceRestorer::wait_until_protected() {
  co_await first_attempts_.join();
  queued_ids_.shrink_to_fit();
  const TimePoint deadline = loop_.get_time() + kRetryWaitTimeout;
  while (retry_count_ > 0 && co_await retry_finished_.wait_until(deadline)) {
  }
  if (retry_count_ > 0) {
    log_error("{} inodes in use cannot be read; calls on them fail until a retry succeeds",
              retry_count_);
  }
}

void ReferenceRestorer::cancel() {
  first_attempts_.cancel_all();
  retries_.cancel_all();
  retry_count_ = 0;
  retry_finished_.notify_all();
}

Task<> ReferenceRestorer::restore_queued_references() {
  while (!queued_ids_.empty()) {
    const InodeId id = queued_ids_.back();
    queued_ids_.pop_back();
    if (const Result<> result = co_await try_restore_reference(id)) {
      record_completion();
    } else {
      // A lock request fails only if the incarnation ends.
      Result<ReclaimBlocker> blocker = co_await filesystem_.block_reclaim(id);
      // Cached data can lack space for any time.
      const bool is_awaited = result.error().code != ENOSPC;
      retry_count_ += is_awaited ? 1 : 0;
      retries_.spawn(retry_reference(id, std::move(blocker).value_or(nullptr), is_awaited));
    }
  }
}

Task<> ReferenceRestorer::retry_reference(InodeId id, [[maybe_unused]] ReclaimBlocker blocker,
                                          bool is_awaited) {
  count_probe("frontend.reference_retried");
  for (Duration delay = kMinRetryDelay; !co_await try_restore_reference(id);
       delay = std::min(2 * delay, kMaxRetryDelay)) {
    co_await sleep_for(loop_, delay);
  }
  record_completion();
  retry_count_ -= is_awaited ? 1 : 0;
  retry_finished_.notify_all();
}

Task<Result<>> ReferenceRestorer::try_restore_reference(InodeId id) {
  if (!inodes_.needs_reference(id)) {
    co_return {};
  }
  const Result<> result = co_await filesystem_.add_reference(id);
  if (!inodes_.needs_reference(id)) {
    if (result) {
      filesystem_.drop_references(id, 1);
    }
  } else if (result) {
    count_probe("frontend.reference_restored");
    inodes_.mark_referenced(id);
  } else if (result.error().code == ESTALE) {
    count_probe("frontend.inode_freed_during_rejoin");
    inodes_.mark_freed(id);
  } else if (result.error().code == kErrorCorrupt) {
    // No node frees a damaged inode, and only an offline repair changes it.
    log_error("inode {} is in use but damaged: {}", id.number, result.error().to_string());
  } else {
    co_return result;
  }
  co_return {};
}

}  // namespace rollfs
