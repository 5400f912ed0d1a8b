#include "daemon/supervisor/cache_invalidator.h"

#include <unistd.h>

#include "base/log.h"

namespace rollfs {
namespace {

// An invalidation that takes longer is presumably blocked.
constexpr Duration kBlockingTimeout = 20ms;
constexpr uint64_t kMaxFileOffset = uint64_t{1} << 62U;
constexpr uint64_t kPartCount = 16;
constexpr size_t kMaxThreadCount = 2048;

bool is_finished(const std::shared_future<void>& completion) {
  return completion.wait_for(0s) == std::future_status::ready;
}

}  // namespace

void CacheInvalidator::invalidate_attributes() {
  start_thread([channel = channel_, id_limit = inodes_with_pages_.get_id_limit()] {
    for (KernelInodeId inode = FUSE_ROOT_ID; inode == FUSE_ROOT_ID || inode < id_limit; ++inode) {
      channel.invalidate_attributes(inode);
    }
  }).wait_for(kBlockingTimeout);
}

void CacheInvalidator::invalidate_pages() {
  std::vector<PageInvalidation> blocked_invalidations;
  for (const KernelInodeId inode : inodes_with_pages_.list_inodes()) {
    PageInvalidation invalidation = start_page_invalidation(inode, {0, kMaxFileOffset});
    if (invalidation.completion.wait_for(kBlockingTimeout) != std::future_status::ready) {
      blocked_invalidations.push_back(std::move(invalidation));
    }
  }
  split_blocked_ranges(std::move(blocked_invalidations));
}

void CacheInvalidator::split_blocked_ranges(std::vector<PageInvalidation> invalidations) {
  const auto page_size = static_cast<uint64_t>(::getpagesize());
  while (!invalidations.empty()) {
    const auto deadline = std::chrono::steady_clock::now() + kBlockingTimeout;
    for (const auto& [inode, range, completion] : std::exchange(invalidations, {})) {
      const uint64_t size = range.end - range.begin;
      if (size <= page_size || completion.wait_until(deadline) == std::future_status::ready) {
        continue;
      }
      if (completions_.size() >= kMaxThreadCount) {
        log_warning("{} page invalidations are blocked; some pages stay cached", kMaxThreadCount);
        return;
      }
      const uint64_t part_size = std::max(size / kPartCount, page_size);
      for (uint64_t offset = range.begin; offset < range.end; offset += part_size) {
        invalidations.push_back(start_page_invalidation(inode, {offset, offset + part_size}));
      }
    }
  }
}

bool CacheInvalidator::wait_until_idle(Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  return std::ranges::all_of(completions_, [&](const std::shared_future<void>& completion) {
    return completion.wait_until(deadline) == std::future_status::ready;
  });
}

std::shared_future<void> CacheInvalidator::start_thread(std::function<void()> function) {
  std::erase_if(completions_, is_finished);
  std::packaged_task<void()> task(std::move(function));
  completions_.emplace_back(task.get_future());
  launcher_.start_task(std::move(task));
  return completions_.back();
}

CacheInvalidator::PageInvalidation CacheInvalidator::start_page_invalidation(KernelInodeId inode,
                                                                             FileRange range) {
  return {inode, range, start_thread([channel = channel_, inode, range] {
            channel.invalidate_pages(inode, range);
          })};
}

}  // namespace rollfs
