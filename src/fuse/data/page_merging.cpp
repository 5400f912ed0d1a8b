// The part of PageWatcher that finds the changes of dropped pages and writes them to the file.
#include <unistd.h>

#include "base/copy_bytes.h"
#include "base/probe.h"
#include "fuse/data/page_watcher.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Concurrent writes share a commit.
constexpr size_t kMaxConcurrentMergeCount = 16;

}  // namespace

std::vector<PageWatcher::PageNumber> PageWatcher::list_file_pages(KernelInodeId inode,
                                                                  bool reports_losses) {
  if (!files_.contains(inode)) {
    return {};
  }
  if (reports_losses) {
    return files_.at(inode).list_pages([](const Page&) { return true; });
  }
  std::vector<PageNumber> numbers = files_.at(inode).list_latest_pages(FileRange());
  std::ranges::sort(numbers);
  return numbers;
}

std::vector<PageWatcher::Change> PageWatcher::find_changes(KernelInodeId inode,
                                                           const std::vector<PageNumber>& numbers) {
  File& file = files_.at(inode);
  std::vector<Change> changes;
  Bytes buffer(::getpagesize());
  for (const PageNumber number : numbers) {
    const auto found = file.pages.find(number);
    if (found == file.pages.end()) {
      continue;
    }
    const Page& page = found->second;
    const ByteSpan old_content = page.content.get_span();
    const MutableByteSpan content = std::span(buffer).first(old_content.size());
    if (!references_.read_page(page.reference, content)) {
      services_.monitor.record_unwatched_page(inode);
      file.erase_page(found);
      continue;
    }
    for (const FileRange& range : page.ignored_ranges) {
      const size_t start = range.begin - page.offset;
      copy_bytes(old_content.subspan(start, range.end - range.begin), &content[start]);
    }
    if (as_text(content) == as_text(old_content)) {
      continue;
    }
    if (file.is_latest(found)) {
      changes.push_back({number, page.offset, page.content, Buffer::copy_from(content)});
    } else {
      services_.monitor.report_possible_loss(services_.table.get_inode(inode).id,
                                             "they were read again before its data arrived");
      file.erase_page(found);
    }
  }
  references_.end_reads();
  return changes;
}

bool PageWatcher::check_pages(KernelInodeId inode, const std::vector<PageNumber>& numbers) {
  if (numbers.empty()) {
    return false;
  }
  File& file = files_.at(inode);
  const std::vector<Change> changes = find_changes(inode, numbers);
  for (const Change& change : changes) {
    file.changed_pages.insert(change.number);
  }
  if (!changes.empty() && !std::exchange(file.is_merging, true)) {
    merges_.spawn(run_merges(inode));
  }
  return !changes.empty();
}

Task<bool> PageWatcher::check_pages_in_steps(KernelInodeId inode, std::vector<PageNumber> numbers) {
  constexpr size_t kStepPageCount = 512;
  bool has_change = false;
  for (std::span<const PageNumber> rest = numbers; !rest.empty() && files_.contains(inode);) {
    const auto step = rest.first(std::min(rest.size(), kStepPageCount));
    rest = rest.subspan(step.size());
    has_change |= check_pages(inode, {step.begin(), step.end()});
    if (!rest.empty()) {
      co_await sleep_until(services_.loop.get_time());
    }
  }
  co_return has_change;
}

// A running merge can have started before the change.
Task<> PageWatcher::wait_for_merges(KernelInodeId inode) {
  const uint64_t count = files_.contains(inode) ? files_.at(inode).merge_count : 0;
  while (files_.contains(inode) && files_.at(inode).is_merging &&
         files_.at(inode).merge_count - count < 2) {
    co_await merge_finished_.wait();
  }
}

Task<> PageWatcher::run_merges(KernelInodeId inode) {
  File& file = files_.at(inode);
  while (!file.changed_pages.empty()) {
    const std::vector<PageNumber> numbers(file.changed_pages.begin(), file.changed_pages.end());
    file.changed_pages.clear();
    if (const Result<> result = co_await merge_pages(inode, numbers); !result) {
      services_.monitor.report_possible_loss(services_.table.get_inode(inode).id,
                                             result.error().to_string());
      for (const Change& change : find_changes(inode, numbers)) {
        file.erase_page(file.pages.find(change.number));
      }
    }
    ++file.merge_count;
    merge_finished_.notify_all();
  }
  file.is_merging = false;
  if (!services_.writable_pages.has_writable_descriptor(inode)) {
    release_file(inode);
  }
}

Task<Result<>> PageWatcher::merge_pages(KernelInodeId inode,
                                        const std::vector<PageNumber>& numbers) {
  File& file = files_.at(inode);
  // Most changes are stores to a page that is still cached, and that will be written back again.
  std::vector<uint64_t> offsets;
  std::ranges::transform(find_changes(inode, numbers), std::back_inserter(offsets),
                         &Change::offset);
  const std::vector<uint64_t> dirty_offsets =
      co_await services_.splicer->select_dirty_pages(inode, offsets);
  for (const uint64_t offset : dirty_offsets) {
    if (const auto latest = file.latest_pages.find(offset);
        latest != file.latest_pages.end() && std::ranges::binary_search(numbers, latest->second)) {
      file.erase_page(file.pages.find(latest->second));
    }
  }
  if (find_changes(inode, numbers).empty()) {
    co_return {};
  }
  // The pin excludes other changes of the file, and the guard new pages.
  WritablePages::Access access;
  const Request no_request;
  CO_TRY(co_await services_.writable_pages.pin_for_reply(no_request, inode, access,
                                                         /*is_exclusive=*/true));
  const WritablePages::ChangeGuard guard(services_.writable_pages, inode);
  CO_TRY(co_await services_.writable_pages.flush_file(inode));
  std::vector<Change> changes = find_changes(inode, numbers);
  std::ranges::sort(changes, {}, &Change::offset);
  std::vector<Task<Result<>>> runs;
  for (auto first = changes.begin(), end = first; first != changes.end(); first = end) {
    for (size_t size = 0; end != changes.end() && end->offset == first->offset + size &&
                          size < Filesystem::kMaxTransferSize;
         ++end) {
      size += end->new_content.size();
    }
    runs.push_back(merge_run(services_.table.get_inode(inode).id, {first, end}));
  }
  CO_TRY(co_await run_all(services_.loop, std::move(runs), kMaxConcurrentMergeCount));
  for (const Change& change : changes) {
    if (const auto page = file.pages.find(change.number); page != file.pages.end()) {
      page->second.content = change.new_content;
    }
  }
  co_await services_.pages.invalidate_pages(inode);  // Those of read-only descriptors.
  co_return {};
}

Task<Result<>> PageWatcher::merge_run(InodeId id, std::span<const Change> run) {
  count_probe("fuse.dropped_pages_merged");
  const uint64_t offset = run.front().offset;
  const size_t size = run.back().offset + run.back().new_content.size() - offset;
  const BufferList current = CO_TRY(co_await filesystem_->read(id, offset, size));
  Buffer merged = Buffer::copy_from(concatenate_buffers(current).get_span());
  MutableByteSpan output = merged.get_mutable_span();
  for (const Change& change : run) {
    const ByteSpan old_content = change.old_content.get_span();
    const ByteSpan new_content = change.new_content.get_span();
    const size_t byte_count = std::min(output.size(), new_content.size());
    for (size_t index = 0; index < byte_count; ++index) {
      if (output[index] == old_content[index]) {
        output[index] = new_content[index];
      } else if (new_content[index] != old_content[index] && new_content[index] != output[index]) {
        co_return make_error(EIO, "another write has changed offset {}", change.offset + index);
      }
    }
    output = output.subspan(byte_count);
  }
  if (merged.empty()) {
    co_return {};
  }
  co_return co_await filesystem_->write(id, offset, merged.get_span(), {.is_store = true});
}

}  // namespace rollfs
