// The part of PageWatcher that takes and drops the references, and orders requests after merges.
#include "fuse/data/page_watcher.h"

#include <unistd.h>

#include "base/probe.h"
#include "fuse/data/renamed_names.h"

namespace rollfs {
namespace {

constexpr size_t kMaxPipeCount = 64;
constexpr Duration kTickInterval = 1s;
// These are ages in ticks. A page that is released below `kMinAge` counts as unwatched.
constexpr uint64_t kMaxPollingAge = 2;  // Older pages are compared once per tick.
constexpr uint64_t kMinAge = 5;
constexpr Duration kExcessScanInterval = 2s;
constexpr Duration kScanTimeout = 1s;
constexpr Duration kMaxArrivalDelay = 50ms;
constexpr Duration kMinPollInterval = 5ms;
constexpr int kPollIntervalFactor = 20;  // Limits the polls to 5% of the event loop.

template <typename Arguments>
FileRange get_transfer_range(const Request& request) {
  const auto input = request.get_argument<Arguments>();
  return {input.offset, input.offset + input.size};
}

size_t count_pages(FileRange range) {
  return divide_rounding_up(range.end - range.begin, ::getpagesize());
}

Request copy_request(const Request& request) {
  const Buffer storage = Buffer::copy_from(request.arguments);
  return {.header = request.header, .arguments = storage.get_span(), .large_storage = storage};
}

// Returns the files on whose whole content `request` depends. A flush can wait for a truncation.
std::vector<KernelInodeId> list_required_files(const Request& request, const InodeTable& table) {
  const KernelInodeId inode = request.header.nodeid;
  switch (request.header.opcode) {
    case FUSE_FSYNC:
    case FUSE_LSEEK:
    case FUSE_FALLOCATE:
    case FUSE_SETATTR:
      return {request.is_truncation() ? 0 : inode};
    case FUSE_COPY_FILE_RANGE:
      return {inode, request.get_argument<fuse_copy_file_range_in>().nodeid_out};
    case FUSE_LINK:
      return {request.get_argument<fuse_link_in>().oldnodeid};
    default:
      std::vector<KernelInodeId> inodes;
      std::ranges::transform(list_renamed_names(request), std::back_inserter(inodes),
                             [&](NameView name) { return table.find_name(name); });
      return inodes;
  }
}

}  // namespace

bool PageWatcher::File::is_latest(Iterator page) const {
  const auto latest = latest_pages.find(page->second.offset);
  return latest != latest_pages.end() && latest->second == page->first;
}

PageWatcher::File::Iterator PageWatcher::File::erase_page(Iterator page) {
  if (is_latest(page)) {
    latest_pages.erase(page->second.offset);
  }
  return pages.erase(page);
}

std::vector<PageWatcher::PageNumber> PageWatcher::File::list_latest_pages(FileRange range) const {
  std::vector<PageNumber> numbers;
  for (auto page = latest_pages.lower_bound(range.begin - (range.begin % ::getpagesize()));
       page != latest_pages.end() && page->first < range.end; ++page) {
    numbers.push_back(page->second);
  }
  return numbers;
}

std::vector<PageWatcher::PageNumber> PageWatcher::File::list_pages(
    const std::function<bool(const Page&)>& predicate, NumberRange range) const {
  std::vector<PageNumber> numbers;
  for (auto page = pages.lower_bound(range.first); page != pages.end() && page->first <= range.last;
       ++page) {
    if (predicate(page->second)) {
      numbers.push_back(page->first);
    }
  }
  return numbers;
}

void PageWatcher::detach_filesystem() {
  merges_.cancel_all();
  filesystem_ = nullptr;
  for (auto& [inode, file] : files_) {
    file.latest_pages.clear();
    file.shadowed_pages.clear();
    file.changed_pages.clear();
    file.is_merging = false;
    check_pages(inode, file.list_pages([](const Page&) { return true; }));
  }
  merge_finished_.notify_all();
}

void PageWatcher::receive_write_back(const Request& request) {
  if (services_.splicer == nullptr) {
    services_.monitor.record_unwatched_page(request.header.nodeid);
    services_.writable_pages.receive_write_back(request);
    return;
  }
  write_backs_.push_back(copy_request(request));
  if (write_backs_.size() == 1) {
    tasks_.spawn(watch_write_backs());
  }
}

bool PageWatcher::has_write_back(KernelInodeId inode) const {
  return services_.writer.is_writing(inode) ||
         std::ranges::any_of(write_backs_, [inode](const Request& request) {
           return request.header.nodeid == inode;
         });
}

// The requests of other jobs wait behind the write-backs in the kernel's queue, and reading one
// takes a tenth of the time of its further processing. Each turn of the event loop reads some.
Task<> PageWatcher::wait_for_arriving_write_backs() {
  EventLoop& loop = services_.loop;
  const TimePoint deadline = loop.get_time() + kMaxArrivalDelay;
  for (size_t count = 1; std::exchange(count, write_backs_.size()) != write_backs_.size() &&
                         loop.get_time() < deadline;) {
    co_await sleep_until(loop.get_time());  // Unlike a yield, a timer resumes only after a poll.
  }
}

Task<> PageWatcher::watch_write_backs() {
  while (!write_backs_.empty()) {
    co_await wait_for_arriving_write_backs();
    const KernelInodeId inode = write_backs_.front().header.nodeid;
    std::vector<FileRange> ranges;
    size_t page_count = 0;
    size_t size = 0;
    for (const Request& request : write_backs_) {
      const FileRange range = get_transfer_range<fuse_write_in>(request);
      if (request.header.nodeid != inode ||
          page_count + count_pages(range) > count_pages({0, PagePipe::kCapacity})) {
        break;
      }
      ranges.push_back(range);
      page_count += count_pages(range);
      size += range.end - range.begin;
    }
    static_assert(Filesystem::kMaxTransferSize <= PagePipe::kCapacity);
    const Result<PagePipe> pipe = co_await services_.splicer->splice_pages(inode, ranges);
    std::optional<PageReference> reference;
    if (pipe && services_.writable_pages.has_pinned_pages(inode)) {
      reference = references_.add_pages(*pipe, page_count, size);
    }
    // A worker without a CPU must not make the stores tear. DroppedPageMonitor covers those pages.
    const bool may_drop_pages = reference || (!pipe && pipe.error().code == ETIMEDOUT);
    for (size_t count = ranges.size(); count > 0; --count) {
      add_pages(write_backs_.front(), reference);
      services_.writable_pages.receive_write_back(write_backs_.front(), may_drop_pages);
      write_backs_.pop_front();
    }
    if (const auto oldest = references_.take_excess_pipe(kMaxPipeCount)) {
      evict_pipe(oldest);
    }
  }
}

// A scan takes too long for young pages, which arrive at the speed of the disk.
void PageWatcher::evict_pipe(const std::shared_ptr<const PagePipe>& pipe) {
  std::erase_if(excess_pipes_, [](const auto& entry) { return entry.expired(); });
  std::shared_ptr<const PagePipe> oldest;
  if (excess_pipes_.size() >= kMaxPipeCount) {
    oldest = excess_pipes_.front().lock();
    excess_pipes_.pop_front();
  }
  excess_pipes_.push_back(pipe);
  const auto is_in_pipe = [&](const Page& page) { return page.reference.pipe == pipe; };
  const auto is_in_oldest = [&](const Page& page) { return page.reference.pipe == oldest; };
  const NumberRange range = get_page_numbers(pipe);
  for (auto& [inode, file] : files_) {
    for (const PageNumber number : file.list_pages(is_in_pipe, range)) {
      file.pages.at(number).is_excess = true;
    }
    release_pages(
        inode, [&](const Page& page) { return page.is_excess && tick_ - page.tick < kMinAge; },
        range);
    if (oldest && !file.list_pages(is_in_oldest, get_page_numbers(oldest)).empty()) {
      release_pages(inode, is_in_oldest, get_page_numbers(oldest));
      services_.monitor.record_unwatched_page(inode);
    }
  }
}

PageWatcher::NumberRange PageWatcher::get_page_numbers(
    const std::shared_ptr<const PagePipe>& pipe) const {
  const auto found = pipe_numbers_.find(pipe);
  return found == pipe_numbers_.end() ? NumberRange() : found->second;
}

// A call that has ended before the scan has also filled its pages, which their release compares.
Task<> PageWatcher::release_excess_pages() {
  std::map<KernelInodeId, std::vector<PageNumber>> excess_pages;
  for (const auto& [inode, file] : files_) {
    if (auto numbers = file.list_pages(&Page::is_excess); !numbers.empty()) {
      excess_pages.emplace(inode, std::move(numbers));
    }
  }
  if (excess_pages.empty()) {
    co_return;
  }
  const std::optional<PinnedRanges> pinned = co_await services_.monitor.find_pinned_ranges();
  for (const auto& [inode, numbers] : excess_pages) {
    if (!pinned || !files_.contains(inode)) {
      continue;
    }
    const auto ranges = pinned->equal_range(services_.table.get_inode(inode).id.number);
    std::set<const Page*> unpinned_pages;
    for (const auto& [number, page] : files_.at(inode).pages) {
      const auto overlaps_page = [&](const auto& entry) {
        return entry.second.begin < page.get_range().end && page.offset < entry.second.end;
      };
      if (std::ranges::binary_search(numbers, number) &&
          std::none_of(ranges.first, ranges.second, overlaps_page)) {
        unpinned_pages.insert(&page);
      }
    }
    release_pages(inode, [&](const Page& page) { return unpinned_pages.contains(&page); });
  }
  co_await sleep_for(services_.loop, kExcessScanInterval);
}

// Advances `reference` past the pages of the write-back `request`.
void PageWatcher::add_pages(const Request& request, std::optional<PageReference>& reference) {
  const KernelInodeId inode = request.header.nodeid;
  const auto [entry, is_new] = files_.try_emplace(inode);
  services_.table.get_inode(inode).lookup_count += is_new ? 1 : 0;
  if (poller_.get_task_count() == 0) {
    poller_.spawn(poll_pages());
  }
  File& file = entry->second;
  const FileRange range = get_transfer_range<fuse_write_in>(request);
  // No page READ has followed their write-backs, so these are the same pages.
  for (const PageNumber number : file.list_latest_pages(range)) {
    file.erase_page(file.pages.find(number));
  }
  if (!reference) {
    services_.monitor.record_unwatched_page(inode);
    return;
  }
  const auto [numbers, is_new_pipe] =
      pipe_numbers_.try_emplace(reference->pipe, NumberRange{last_number_ + 1});
  numbers->second.last = last_number_ + count_pages(range);
  if (is_new_pipe) {
    std::erase_if(pipe_numbers_, [](const auto& pipe) { return pipe.first.expired(); });
  }
  for (uint64_t offset = range.begin; offset < range.end; offset += ::getpagesize()) {
    const size_t size = std::min<uint64_t>(::getpagesize(), range.end - offset);
    file.pages[++last_number_] = {
        .offset = offset,
        .content = request.large_storage.slice(sizeof(fuse_write_in) + offset - range.begin, size),
        .reference = *reference,
        .tick = tick_};
    file.latest_pages[offset] = last_number_;
    reference->position += size;
  }
  page_added_.notify_all();
}

// Keeps those that have a change until they are merged and polled.
void PageWatcher::release_pages(KernelInodeId inode,
                                const std::function<bool(const Page&)>& predicate,
                                NumberRange range) {
  File& file = files_.at(inode);
  const std::vector<PageNumber> numbers = file.list_pages(predicate, range);
  check_pages(inode, numbers);
  bool has_young_page = false;
  for (const PageNumber number : numbers) {
    if (const auto page = file.pages.find(number);
        page != file.pages.end() && !file.changed_pages.contains(number)) {
      has_young_page |= tick_ - page->second.tick < kMinAge;
      file.erase_page(page);
    }
  }
  if (has_young_page) {
    services_.monitor.record_unwatched_page(inode);
  }
}

void PageWatcher::release_file(KernelInodeId inode) {
  if (services_.splicer != nullptr) {
    services_.splicer->close_file(inode);
  }
  if (files_.contains(inode)) {
    release_pages(inode, [](const Page&) { return true; });
    erase_empty_files();
  }
}

Task<> PageWatcher::release_all_files() {
  for (const auto& [inode, file] : files_) {
    release_pages(inode, [](const Page&) { return true; });
    services_.monitor.record_unwatched_page(inode);
  }
  // A scan can wait for a thread whose request does not start during a drain.
  const TimePoint deadline = services_.loop.get_time() + kScanTimeout;
  for (const bool had_pages = has_pages();
       had_pages && !services_.monitor.is_idle() && services_.loop.get_time() < deadline;) {
    co_await sleep_for(services_.loop, 1ms);
  }
  co_await finish_tasks();
}

Task<> PageWatcher::finish_tasks() {
  co_await merges_.join();
  co_await tasks_.join();
  erase_empty_files();
  if (services_.splicer != nullptr) {
    co_await services_.splicer->close_all_files();
  }
  if (!is_idle()) {
    co_await sleep_for(services_.loop, 1ms);
  }
}

bool PageWatcher::is_idle() const {
  return merges_.get_task_count() == 0 && services_.monitor.is_idle() &&
         tasks_.get_task_count() == 0 &&
         (services_.splicer == nullptr || !services_.splicer->has_descriptors());
}

void PageWatcher::erase_empty_files() {
  for (auto next = files_.begin(); next != files_.end();) {
    if (const auto file = next++; file->second.pages.empty() && !file->second.is_merging) {
      services_.forget_inode(files_.extract(file).key());
    }
  }
}

// Another node can read the file without a request to this one.
Task<> PageWatcher::poll_pages() {
  EventLoop& loop = services_.loop;
  TimePoint tick_time = loop.get_time();
  for (Duration interval = kMinPollInterval; !files_.empty(); erase_empty_files()) {
    co_await sleep_for(loop, interval);
    const bool is_tick = loop.get_time() >= tick_time + kTickInterval;
    if (is_tick) {
      // The caller of a stalled READ can have pinned pages, also in a page fault.
      const bool is_stalled =
          std::ranges::any_of(services_.requests, [&](const PendingRequest& request) {
            return request.header.opcode == FUSE_READ && request.arrival_time < tick_time;
          });
      tick_ += is_stalled ? 0 : 1;
      tick_time = loop.get_time();
      if (excess_scan_.get_task_count() == 0) {
        excess_scan_.spawn(release_excess_pages());
      }
    }
    const auto start_time = std::chrono::steady_clock::now();
    bool has_polled_pages = false;
    for (auto file = files_.begin(); file != files_.end();) {
      const KernelInodeId inode = file->first;
      std::vector<PageNumber> numbers = file->second.list_pages(
          [&](const Page& page) { return is_tick || tick_ - page.tick < kMaxPollingAge; });
      has_polled_pages |= !numbers.empty();
      co_await check_pages_in_steps(inode, std::move(numbers));
      file = files_.upper_bound(inode);
    }
    interval = std::max<Duration>(
        kMinPollInterval, (std::chrono::steady_clock::now() - start_time) * kPollIntervalFactor);
    interval = std::min(interval, kTickInterval);
    if (!has_polled_pages) {
      co_await page_added_.wait_until(tick_time + kTickInterval);
    }
  }
}

void PageWatcher::ignore_range(KernelInodeId inode, FileRange range) {
  const auto found = files_.find(inode);
  if (found == files_.end()) {
    return;
  }
  File& file = found->second;
  for (auto next = file.pages.begin(); next != file.pages.end();) {
    const auto page = next++;
    const FileRange whole = page->second.get_range();
    const FileRange part{std::max(range.begin, whole.begin), std::min(range.end, whole.end)};
    if (part == whole) {
      file.erase_page(page);
    } else if (part.begin < part.end &&
               std::ranges::count(page->second.ignored_ranges, part) == 0) {
      page->second.ignored_ranges.push_back(part);
    }
  }
}

Task<Result<>> PageWatcher::prepare_request(const Request& request) {
  const std::vector<KernelInodeId> inodes = list_required_files(request, services_.table);
  const uint32_t opcode = request.header.opcode;
  const bool reports_losses = opcode == FUSE_FSYNC || opcode == FUSE_LINK ||
                              opcode == FUSE_RENAME || opcode == FUSE_RENAME2;
  for (const KernelInodeId inode : inodes) {
    if (co_await check_pages_in_steps(inode, list_file_pages(inode, reports_losses))) {
      co_await wait_for_merges(inode);
    }
  }
  const KernelInodeId inode = request.header.nodeid;
  if (request.is_page_read() && files_.contains(inode)) {
    co_await services_.pages.wait_for_invalidation(inode);  // It would drop the refused pages.
  }
  if ((opcode != FUSE_READ && opcode != FUSE_WRITE) || !files_.contains(inode)) {
    co_return {};
  }
  const FileRange range = opcode == FUSE_READ ? get_transfer_range<fuse_read_in>(request)
                                              : get_transfer_range<fuse_write_in>(request);
  if (check_pages(inode, files_.at(inode).list_latest_pages(range))) {
    co_await wait_for_merges(inode);
  }
  co_return request.is_page_read() && files_.contains(inode) ? admit_page_read(inode, range)
                                                             : Result<>();
}

Task<Result<>> PageWatcher::flush_file(KernelInodeId inode) {
  CO_TRY(co_await services_.writable_pages.flush_file(inode));
  if (check_pages(inode, list_file_pages(inode))) {
    co_await wait_for_merges(inode);
  }
  co_return {};
}

void PageWatcher::finish_close(const Request& request) {
  if (check_pages(request.header.nodeid, list_file_pages(request.header.nodeid))) {
    tasks_.spawn(finish_close_after_merge(copy_request(request)));
  } else {
    services_.writer.finish_close(request);
  }
}

Task<> PageWatcher::finish_close_after_merge(Request request) {
  co_await wait_for_merges(request.header.nodeid);
  services_.writer.finish_close(request);
}

}  // namespace rollfs
