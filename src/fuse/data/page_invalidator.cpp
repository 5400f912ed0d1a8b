#include "fuse/data/page_invalidator.h"

#include <unistd.h>

#include <algorithm>

#include "base/probe.h"
#include "base/scope_exit.h"

namespace rollfs {
namespace {

// How long a pass runs before it is suspected of waiting for a new READ.
constexpr Duration kStallTimeout = 1ms;
constexpr size_t kMaxBackgroundTaskCount = 8;

// Both arguments are sorted.
std::vector<FileRange> intersect_ranges(const std::vector<FileRange>& first_ranges,
                                        const std::vector<FileRange>& second_ranges) {
  std::vector<FileRange> ranges;
  auto first = first_ranges.begin();
  auto second = second_ranges.begin();
  while (first != first_ranges.end() && second != second_ranges.end()) {
    const FileRange range{std::max(first->begin, second->begin), std::min(first->end, second->end)};
    if (range.begin < range.end) {
      ranges.push_back(range);
    }
    ++(first->end < second->end ? first : second);
  }
  return ranges;
}

}  // namespace

void PageInvalidator::begin_request(const Request& request) {
  if (request.is_page_read()) {
    const auto read = request.get_argument<fuse_read_in>();
    pending_reads_[{request.header.nodeid, request.header.unique}] = {
        read.offset, round_up(read.offset + read.size, ::getpagesize())};
  } else if (request.is_truncation()) {
    truncating_inodes_.insert(request.header.nodeid);
    invalidation_finished_.notify_all();  // For may_wait_for_truncation().
  }
}

void PageInvalidator::end_request(const Request& request) {
  if (request.is_page_read()) {
    pending_reads_.erase({request.header.nodeid, request.header.unique});
  } else if (request.is_truncation()) {
    truncating_inodes_.erase(request.header.nodeid);
  }
}

bool PageInvalidator::has_pending_read(KernelInodeId inode, uint64_t min_offset) const {
  return std::any_of(pending_reads_.lower_bound({inode, 0}),
                     pending_reads_.lower_bound({inode + 1, 0}),
                     [&](const auto& read) { return read.second.begin >= min_offset; });
}

Task<> PageInvalidator::wait_for_invalidation(KernelInodeId inode) {
  while (is_invalidating(inode)) {
    co_await invalidation_finished_.wait();
  }
}

Task<> PageInvalidator::invalidate_pages(KernelInodeId inode, bool waits_for_withheld_range) {
  if (!has_pages(inode)) {
    co_return;
  }
  const auto is_finished = std::make_shared<bool>(false);
  inode_tasks_.spawn_inline(invalidate_inode(inode, is_finished));
  while (!*is_finished && (waits_for_withheld_range || has_unwithheld_pages(inode))) {
    if (may_wait_for_truncation(inode)) {
      count_probe("fuse.page_pass_deferred_by_truncation");
      co_return;
    }
    co_await invalidation_finished_.wait();
  }
}

Task<> PageInvalidator::invalidate_inode(KernelInodeId inode, std::shared_ptr<bool> is_finished) {
  co_await drop_all_pages(inode);
  *is_finished = true;
}

Task<> PageInvalidator::drop_all_pages(KernelInodeId inode) {
  co_await invalidate_ranges(inode, std::vector<FileRange>(1));
  inodes_with_pages_.erase(inode);
}

Task<> PageInvalidator::invalidate_ranges(KernelInodeId inode, std::vector<FileRange> ranges) {
  ++invalidations_[inode].count;
  const ScopeExit finish_invalidation([&] {
    if (--invalidations_[inode].count == 0) {
      invalidations_.erase(inode);
    }
    invalidation_finished_.notify_all();
  });
  co_await wait_until_resumed();
  while (!co_await run_passes(inode, ranges)) {
    invalidation_finished_.notify_all();  // For has_unwithheld_pages().
    while (withheld_ranges_.contains(inode)) {
      co_await range_released_.wait();
    }
  }
  co_await wait_until_resumed();
}

Task<bool> PageInvalidator::run_passes(KernelInodeId inode, const std::vector<FileRange>& ranges) {
  ++invalidations_.at(inode).collecting_count;
  const ScopeExit finish_collection([&] {
    --invalidations_.at(inode).collecting_count;
    pass_finished_.notify_all();
  });
  handle_start_(inode);
  bool is_complete = true;
  std::vector<FileRange> previous_ranges;
  std::shared_ptr<WorkerThreads::Job> pass;
  while (!pass || !co_await pass->wait_until(loop_.get_time() + kStallTimeout)) {
    std::vector<FileRange> unlocked_ranges = list_unlocked_ranges(inode);
    if (unlocked_ranges == previous_ranges) {
      continue;
    }
    if (pass) {
      count_probe("fuse.page_pass_superseded");
    }
    previous_ranges = std::move(unlocked_ranges);
    is_complete = !withheld_ranges_.contains(inode);
    const auto run_pass = [channel = channel_, inode,
                           pass_ranges = intersect_ranges(ranges, previous_ranges)] {
      for (const FileRange& range : pass_ranges) {
        channel.invalidate_pages(inode, range);
      }
    };
    if (pass) {
      pass = workers_.start_unblocking_job(run_pass);
      continue;
    }
    ++*invalidations_.at(inode).queued_count;
    pass = workers_.start_job([run_pass, queued_count = invalidations_.at(inode).queued_count] {
      --*queued_count;
      run_pass();
    });
  }
  co_return is_complete;
}

bool PageInvalidator::has_unfinished_pass(KernelInodeId inode) const {
  const auto found = invalidations_.find(inode);
  return found != invalidations_.end() && found->second.collecting_count > 0;
}

bool PageInvalidator::is_collecting(KernelInodeId inode) const {
  return has_unfinished_pass(inode) && !invalidations_.at(inode).is_stalled;
}

void PageInvalidator::release_range(KernelInodeId inode) {
  withheld_ranges_.erase(inode);
  range_released_.notify_all();
}

bool PageInvalidator::lock_withheld_range(KernelInodeId inode) {
  const auto withheld = withheld_ranges_.find(inode);
  if (withheld == withheld_ranges_.end()) {
    return false;
  }
  workers_.start_job([channel = channel_, inode, range = withheld->second] {
    channel.invalidate_pages(inode, range);
  });
  return true;
}

bool PageInvalidator::has_unwithheld_pages(KernelInodeId inode) const {
  const auto found = invalidations_.find(inode);
  return has_pages(inode) && (!withheld_ranges_.contains(inode) || found == invalidations_.end() ||
                              found->second.collecting_count > 0);
}

bool PageInvalidator::may_wait_for_truncation(KernelInodeId inode) {
  return truncating_inodes_.contains(inode) && may_have_stores_(inode);
}

Task<> PageInvalidator::join() {
  co_await background_tasks_.join();
  co_await inode_tasks_.join();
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
  if (const auto withheld = withheld_ranges_.find(inode); withheld != withheld_ranges_.end()) {
    locked_ranges.push_back(withheld->second);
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
    co_await invalidate_pages(inode, /*waits_for_withheld_range=*/false);
  }
}

void PageInvalidator::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  resumed_.notify_all();
}

Task<> PageInvalidator::wait_until_resumed() {
  while (is_suspended_) {
    co_await resumed_.wait();
  }
}

void PageInvalidator::save_state(StateWriter& writer) const {
  std::vector<KernelInodeId> inodes = queued_inodes_;
  for (const auto& [inode, invalidations] : invalidations_) {
    inodes.push_back(inode);
  }
  writer.write(inodes);
}

void PageInvalidator::restore_state(StateReader& reader) {
  reader.read_into(queued_inodes_);
  while (background_tasks_.get_task_count() <
         std::min(queued_inodes_.size(), kMaxBackgroundTaskCount)) {
    background_tasks_.spawn(invalidate_queued_inodes());
  }
}

}  // namespace rollfs
