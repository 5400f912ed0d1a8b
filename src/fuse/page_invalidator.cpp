#include "fuse/page_invalidator.h"

#include <unistd.h>

#include <algorithm>

#include "base/probe.h"
#include "base/scope_exit.h"

namespace rollfs {
namespace {

// How long a pass runs before it is suspected of waiting for a new READ.
constexpr Duration kStallTimeout = 1ms;
constexpr size_t kMaxBackgroundTaskCount = 8;

}  // namespace

void PageInvalidator::begin_read(const Request& request) {
  const auto read = request.get_argument<fuse_read_in>();
  pending_reads_[{request.header.nodeid, request.header.unique}] = {
      read.offset, round_up(read.offset + read.size, ::getpagesize())};
}

void PageInvalidator::end_read(const Request& request) {
  pending_reads_.erase({request.header.nodeid, request.header.unique});
}

Task<> PageInvalidator::wait_for_invalidation(KernelInodeId inode) {
  while (is_invalidating(inode)) {
    co_await invalidation_finished_.wait();
  }
}

Task<> PageInvalidator::invalidate_pages(KernelInodeId inode) {
  if (!has_pages(inode)) {
    co_return;
  }
  ++invalidation_counts_[inode];
  const ScopeExit finish_invalidation([&] {
    if (--invalidation_counts_[inode] == 0) {
      invalidation_counts_.erase(inode);
      invalidation_finished_.notify_all();
    }
  });
  std::vector<FileRange> ranges;
  std::shared_ptr<WorkerThreads::Job> pass;
  while (!pass || !co_await pass->wait_until(loop_.get_time() + kStallTimeout)) {
    std::vector<FileRange> unlocked_ranges = list_unlocked_ranges(inode);
    if (unlocked_ranges == ranges) {
      continue;
    }
    if (pass) {
      count_probe("fuse.page_pass_superseded");
    }
    ranges = std::move(unlocked_ranges);
    pass = workers_.start_job([channel = channel_, inode, ranges] {
      for (const FileRange& range : ranges) {
        channel.invalidate_pages(inode, range);
      }
    });
  }
  inodes_with_pages_.erase(inode);
}

void PageInvalidator::start_invalidating_all() {
  queued_inodes_ = inodes_with_pages_.list_inodes();
  while (!queued_inodes_.empty() && background_tasks_.get_task_count() < kMaxBackgroundTaskCount) {
    background_tasks_.spawn_inline(invalidate_queued_inodes());
  }
}

std::vector<FileRange> PageInvalidator::list_unlocked_ranges(KernelInodeId inode) const {
  std::vector<FileRange> locked_ranges;
  const auto end = pending_reads_.lower_bound({inode + 1, 0});
  for (auto read = pending_reads_.lower_bound({inode, 0}); read != end; ++read) {
    locked_ranges.push_back(read->second);
  }
  std::ranges::sort(locked_ranges);
  std::vector<FileRange> ranges;
  uint64_t offset = 0;
  for (const FileRange& locked : locked_ranges) {
    if (offset < locked.begin) {
      ranges.push_back({offset, locked.begin});
    }
    offset = std::max(offset, locked.end);
  }
  ranges.push_back({.begin = offset});
  return ranges;
}

Task<> PageInvalidator::invalidate_queued_inodes() {
  while (!queued_inodes_.empty()) {
    const KernelInodeId inode = queued_inodes_.back();
    queued_inodes_.pop_back();
    co_await invalidate_pages(inode);
  }
}

}  // namespace rollfs
