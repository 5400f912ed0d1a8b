// The part of PageWatcher that keeps readahead away from the offsets of dropped pages.
//
// A new page would show old data after a read into the dropped one has ended. So readahead fails,
// after which the kernel requests only the page that a thread uses.
#include <unistd.h>

#include <bit>

#include "base/probe.h"
#include "fuse/data/page_watcher.h"

namespace rollfs {
namespace {

// An instruction that needs two pages must eventually get them in one reply.
constexpr uint32_t kMaxRefusalCount = 16;
constexpr uint64_t kReadaheadSize = 128 * kKiB;  // The default of the kernel.

bool contains_range(FileRange outer, FileRange inner) {
  return outer.begin <= inner.begin && inner.end <= outer.end;
}

}  // namespace

void PageWatcher::record_invalidation(KernelInodeId inode) {
  if (const auto file = files_.find(inode); file != files_.end()) {
    file->second.refused_ranges.clear();
  }
}

Result<> PageWatcher::admit_page_read(KernelInodeId inode, FileRange range) {
  File& file = files_.at(inode);
  const uint64_t size = range.end - range.begin;
  const bool is_single_page = std::cmp_less_equal(size, ::getpagesize());
  const auto contains_read = [&](FileRange refused) { return contains_range(refused, range); };
  // The failure of such a request would raise SIGBUS. It has several pages if a folio has.
  const bool may_be_retry =
      (is_single_page || (std::has_single_bit(size) && range.begin % size == 0)) &&
      std::ranges::any_of(file.refused_ranges, [&](const auto& entry) {
        return contains_read(entry.first) && (is_single_page || !entry.second);
      });
  const std::vector<PageNumber> numbers = file.list_latest_pages(range);
  const auto count_refusal = [&](PageNumber number) {
    return file.pages.at(number).refusal_count++ < kMaxRefusalCount;
  };
  if (!is_single_page && !may_be_retry && std::ranges::count_if(numbers, count_refusal) > 0) {
    count_probe("fuse.readahead_refused");
    file.refused_ranges.emplace(range, false);
    return make_error(EAGAIN);
  }
  for (auto& [refused, has_small_folios] : file.refused_ranges) {
    has_small_folios |= is_single_page && contains_read(refused);
  }
  for (auto* pages : {&file.latest_pages, &file.shadowed_pages}) {
    pages->erase(pages->lower_bound(range.begin), pages->lower_bound(range.end));
  }
  // Readahead of one page equals the READ of a fault, which must not fail. It can hit the pages
  // that the faulting thread has just pinned.
  const uint64_t previous_offset = std::exchange(file.last_read_offset, range.begin);
  if (is_single_page && !may_be_retry && !numbers.empty() && range.begin < previous_offset &&
      previous_offset - range.begin <= kReadaheadSize) {
    file.shadowed_pages[range.begin] = numbers.front();
  }
  return {};
}

void PageWatcher::record_page_read(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const uint64_t offset = request.get_argument<fuse_read_in>().offset;
  if (files_.contains(inode) && files_.at(inode).shadowed_pages.contains(offset)) {
    tasks_.spawn(drop_shadowing_page(inode, {offset, offset + ::getpagesize()}));
  }
}

Task<> PageWatcher::drop_shadowing_page(KernelInodeId inode, FileRange range) {
  count_probe("fuse.readahead_dropped");
  co_await services_.pages.invalidate_ranges(inode, std::vector(1, range));
  if (!files_.contains(inode)) {
    co_return;
  }
  File& file = files_.at(inode);
  if (auto page = file.shadowed_pages.extract(range.begin)) {
    check_pages(inode, {page.mapped()});
    if (file.pages.contains(page.mapped())) {
      file.latest_pages.insert(std::move(page));
    }
  }
}

}  // namespace rollfs
