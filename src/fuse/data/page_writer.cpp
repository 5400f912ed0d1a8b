#include "fuse/data/page_writer.h"

#include <unistd.h>

#include "base/log.h"
#include "base/probe.h"
#include "fuse/host/process_scan.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Concurrent writes share a commit.
constexpr size_t kMaxConcurrentWriteCount = 16;
// While a thread waits in fuse_set_nowrite() for the withheld reply, as ftruncate() does, the
// kernel sends no further write-back. No request shows that deadlock, so /proc is searched for such
// a thread after each such interval without a write-back.
constexpr Duration kDeadlockScanInterval = 250ms;
// These end a deadlock that no scan finds. The second applies if a scan omits some threads.
constexpr Duration kCollectionTimeout = 10s;
constexpr Duration kUninspectedCollectionTimeout = 2s;
constexpr Duration kCollectionPollInterval = 5ms;

bool fits_one_commit(size_t page_count) {
  return page_count * ::getpagesize() <= Filesystem::kMaxAtomicStoreSize;
}

}  // namespace

PageWriter::PageWriter(WorkerThreads& workers, FuseChannel channel, InodeTable& table,
                       PageInvalidator& pages, StoreErrors& errors,
                       std::function<void(KernelInodeId)> forget_inode)
    : workers_(workers),
      channel_(channel),
      table_(table),
      page_invalidator_(pages),
      errors_(errors),
      forget_inode_(std::move(forget_inode)),
      write_tasks_(loop_) {}

void PageWriter::detach_filesystem() {
  write_tasks_.cancel_all();
  filesystem_ = nullptr;
  for (auto& [inode, queue] : std::exchange(queues_, {})) {
    errors_.record_lost_stores(inode, {EIO, "the node left the cluster"});
    if (queue.departure_batch >= queue.running_batch && queue.departure_batch != 0) {
      errors_.record_unnoticed_loss(table_.get_inode(inode).id);
    }
    if (queue.withheld_reply) {
      page_invalidator_.release_range(inode);
      send_reply_after_loss(inode, *queue.withheld_reply);
    }
    for (const DeferredReply& reply : std::exchange(queue.replies, {})) {
      send_reply_after_loss(inode, reply);
    }
    finish_batch(inode, queue, queue.last_batch);
    forget_inode_(inode);
  }
}

void PageWriter::discard_write_back(const Request& request) {
  const auto input = request.get_argument<fuse_write_in>();
  send_reply_after_loss(request.header.nodeid, {request.header.unique, input.offset, input.size});
}

// munmap() waits for all write-backs of its file, so one reply suffices.
void PageWriter::send_reply_after_loss(KernelInodeId inode, const DeferredReply& reply) {
  if (queues_.contains(inode) || !checked_inodes_.insert(inode).second) {
    send_reply(reply);
    return;
  }
  ++table_.get_inode(inode).lookup_count;
  if (page_invalidator_.can_withhold_range(inode)) {
    withhold_range(inode, reply);
    page_invalidator_.lock_withheld_range(inode);
    loss_checks_.spawn(check_loss(inode, reply));
  } else {
    send_reply(reply);
    loss_checks_.spawn(check_loss(inode, std::nullopt));
  }
}

Task<> PageWriter::check_loss(KernelInodeId inode, std::optional<DeferredReply> reply) {
  co_await errors_.check_notification(table_.get_inode(inode).id);
  if (reply) {
    send_reply(*reply);
    page_invalidator_.release_range(inode);
  }
  checked_inodes_.erase(inode);
  forget_inode_(inode);
}

void PageWriter::record_departure(KernelInodeId inode) {
  if (const auto queue = queues_.find(inode); queue != queues_.end()) {
    queue->second.departure_batch = queue->second.last_batch;
  }
}

void PageWriter::withhold_range(KernelInodeId inode, const DeferredReply& reply) {
  page_invalidator_.withhold_range(
      inode, {reply.offset, round_up(reply.offset + reply.size, ::getpagesize())});
}

void PageWriter::queue_write_back(const Request& request, uint64_t end) {
  const KernelInodeId inode = request.header.nodeid;
  ArgumentReader arguments(request.arguments);
  const auto input = arguments.read<fuse_write_in>();
  ByteSpan data = arguments.get_remaining();
  for (uint64_t offset = input.offset; offset < end && !data.empty();) {
    const auto size =
        std::min<uint64_t>({static_cast<uint64_t>(::getpagesize()), data.size(), end - offset});
    queue_page(inode, offset, data.first(size));
    data = data.subspan(size);
    offset += size;
  }
  const auto queue = queues_.find(inode);
  if (queue == queues_.end()) {
    send_reply({request.header.unique, input.offset, input.size});
    return;
  }
  queue->second.replies.push_back(
      {request.header.unique, input.offset, input.size, queue->second.last_batch});
  if (page_invalidator_.is_invalidating(inode)) {
    send_early_replies(inode);
  }
}

void PageWriter::queue_page(KernelInodeId inode, uint64_t offset, ByteSpan data) {
  WriteQueue& queue = queues_[inode];
  if (queue.last_batch == 0) {
    ++table_.get_inode(inode).lookup_count;
    write_tasks_.spawn(write_batches(inode));
  }
  if (queue.pages.empty()) {
    queue.last_batch = ++last_batch_;
  }
  queue.pages[offset] = Buffer::copy_from(data);
}

void PageWriter::send_early_replies(KernelInodeId inode) {
  const auto found = queues_.find(inode);
  if (found == queues_.end()) {
    return;
  }
  WriteQueue& queue = found->second;
  if (!queue.may_withhold_reply || !page_invalidator_.can_withhold_range(inode)) {
    send_withheld_reply(inode, queue);
  } else if (!page_invalidator_.has_unfinished_pass(inode)) {
    return;
  } else if (!queue.withheld_reply && !queue.replies.empty()) {
    const DeferredReply& reply = queue.withheld_reply.emplace(queue.replies.front());
    queue.replies.erase(queue.replies.begin());
    withhold_range(inode, reply);
  }
  send_replies(queue, queue.last_batch);
}

void PageWriter::stop_withholding(KernelInodeId inode) {
  if (const auto queue = queues_.find(inode); queue != queues_.end()) {
    queue->second.may_withhold_reply = false;
    send_early_replies(inode);
  }
}

void PageWriter::send_reply(const DeferredReply& reply) {
  channel_.send_reply(reply.request_id, as_message(fuse_write_out{.size = reply.size}));
}

void PageWriter::send_withheld_reply(KernelInodeId inode, WriteQueue& queue) {
  if (const std::optional<DeferredReply> reply = std::exchange(queue.withheld_reply, {})) {
    send_reply(*reply);
    page_invalidator_.release_range(inode);
  }
}

void PageWriter::send_replies(WriteQueue& queue, uint64_t last_batch) {
  auto reply = queue.replies.begin();
  for (; reply != queue.replies.end() && reply->batch <= last_batch; ++reply) {
    send_reply(*reply);
  }
  queue.replies.erase(queue.replies.begin(), reply);
}

void PageWriter::finish_close(const Request& request) {
  DeferredClose close{request.header.unique, request.get_argument<fuse_flush_in>().fh,
                      request.header.pid};
  if (const auto queue = queues_.find(request.header.nodeid); queue != queues_.end()) {
    close.batch = queue->second.last_batch;
    queue->second.closes.push_back(close);
  } else {
    send_close_reply(request.header.nodeid, close);
  }
}

void PageWriter::reject_close(const Request& request, int error_code) {
  send_close_error(
      request.header.nodeid,
      {request.header.unique, request.get_argument<fuse_flush_in>().fh, request.header.pid},
      error_code);
}

void PageWriter::send_close_reply(KernelInodeId inode, const DeferredClose& close) {
  if (const Result<> result = errors_.check_descriptor(inode, close.file_handle); result) {
    channel_.send_reply(close.request_id, {});
  } else {
    send_close_error(inode, close, result.error().code);
  }
}

void PageWriter::send_close_error(KernelInodeId inode, const DeferredClose& close, int error_code) {
  if (errors_.has_lost_mapped_stores(inode) &&
      !errors_.check_descriptor(inode, close.file_handle)) {
    ++checked_close_count_;
    loss_checks_.spawn(fail_close(inode, close, error_code));
  } else {
    channel_.send_error(close.request_id, error_code);
  }
}

Task<> PageWriter::fail_close(KernelInodeId inode, DeferredClose close, int error_code) {
  co_await errors_.record_failed_close(inode, close.file_handle, close.thread_id);
  channel_.send_error(close.request_id, error_code);
  --checked_close_count_;
}

void PageWriter::finish_batch(KernelInodeId inode, WriteQueue& queue, uint64_t batch) {
  send_replies(queue, batch);
  auto close = queue.closes.begin();
  for (; close != queue.closes.end() && close->batch <= batch; ++close) {
    send_close_reply(inode, *close);
  }
  queue.closes.erase(queue.closes.begin(), close);
  batch_finished_.notify_all();
}

Task<> PageWriter::wait_for_inode(KernelInodeId inode) {
  const uint64_t batch = last_batch_;
  for (auto queue = queues_.find(inode); queue != queues_.end(); queue = queues_.find(inode)) {
    if (queue->second.running_batch > batch) {
      break;
    }
    co_await batch_finished_.wait();
  }
}

bool PageWriter::poll_deadlock_scan(TimePoint min_time) {
  DeadlockScan& scan = deadlock_scan_;
  if (scan.job && !scan.job->is_finished()) {
    return false;
  }
  if (scan.start_time >= min_time && *scan.has_found_thread) {
    return true;
  }
  if (const TimePoint now = loop_.get_time();
      scan.start_time < min_time || now >= scan.start_time + kDeadlockScanInterval) {
    const auto result = std::make_shared<bool>(false);
    scan = {now, workers_.start_unblocking_job([result] {
              *result = has_thread_that_blocks_write_backs();
            }),
            result};
  }
  return false;
}

// Returns when no invalidation adds to the queued pages, or they exceed one commit. A commit of a
// part can tear the stores, so the mere absence of write-backs, as on starved CPUs, is no reason.
Task<> PageWriter::collect_pages(KernelInodeId inode, const WriteQueue& queue) {
  static const Duration timeout =
      can_find_blocked_write_backs() ? kCollectionTimeout : kUninspectedCollectionTimeout;
  TimePoint progress_time = loop_.get_time();
  for (size_t page_count = queue.pages.size();
       page_invalidator_.is_collecting(inode) && fits_one_commit(queue.pages.size());) {
    const TimePoint now = loop_.get_time();
    if (std::exchange(page_count, queue.pages.size()) != queue.pages.size()) {
      progress_time = now;
    }
    const bool has_timed_out = now >= progress_time + timeout;
    if (has_timed_out) {
      log_warning("committing a part of the stores to inode {}: its write-backs have stopped",
                  table_.get_inode(inode).id.number);
    }
    if (const TimePoint scan_time = progress_time + kDeadlockScanInterval;
        has_timed_out || (now >= scan_time && (page_invalidator_.is_truncating(inode) ||
                                               poll_deadlock_scan(scan_time)))) {
      count_probe("fuse.page_collection_stopped");
      page_invalidator_.stop_collecting(inode);
      break;
    }
    co_await page_invalidator_.wait_for_pass(now + kCollectionPollInterval);
  }
}

Task<> PageWriter::write_batches(KernelInodeId inode) {
  WriteQueue& queue = queues_.at(inode);
  co_await collect_pages(inode, queue);
  while (!queue.pages.empty()) {
    const Pages pages = std::exchange(queue.pages, {});
    queue.running_batch = queue.last_batch;
    if (const Result<> result = co_await write_pages(inode, pages); !result) {
      errors_.record_failed_stores(inode, result.error());
      const InodeId id = table_.get_inode(inode).id;
      if (queue.departure_batch >= queue.running_batch) {
        errors_.record_unnoticed_loss(id);
      }
      co_await errors_.check_notification(id, /*has_failing_close=*/!queue.closes.empty());
      queue.may_withhold_reply = false;
      co_await page_invalidator_.invalidate_pages(inode);  // They still show the lost stores.
    }
    finish_batch(inode, queue, queue.running_batch);
    co_await collect_pages(inode, queue);
  }
  send_withheld_reply(inode, queue);
  finish_batch(inode, queue, queue.last_batch);  // For those that came after the last batch.
  queues_.erase(inode);
  forget_inode_(inode);
}

Task<Result<>> PageWriter::write_pages(KernelInodeId inode, const Pages& pages) {
  std::vector<PageRun> runs;
  for (auto page = pages.begin(); page != pages.end();) {
    PageRun& run = runs.emplace_back(PageRun{.offset = page->first});
    for (size_t size = 0; page != pages.end() && page->first == run.offset + size &&
                          size < Filesystem::kMaxTransferSize;
         ++page) {
      run.pages.push_back(page->second);
      size += page->second.size();
    }
  }
  if (runs.size() > 1 && fits_one_commit(pages.size())) {
    const bool is_written =
        CO_TRY(co_await filesystem_->try_write_stores(table_.get_inode(inode).id, runs));
    if (is_written) {
      co_return {};
    }
  }
  // The first run can hold a header that refers to the others, so it is committed last.
  if (runs.size() > 1 && runs[0].offset + get_total_size(runs[0].pages) < runs[1].offset) {
    std::ranges::rotate(runs, runs.begin() + 1);
  }
  std::vector<Task<Result<>>> writes;
  writes.reserve(runs.size());
  for (PageRun& run : runs) {
    writes.push_back(write_run(inode, std::move(run)));
  }
  co_return co_await run_all(loop_, std::move(writes), kMaxConcurrentWriteCount);
}

Task<Result<>> PageWriter::write_run(KernelInodeId inode, PageRun run) {
  const InodeId id = table_.get_inode(inode).id;
  const Buffer data = concatenate_buffers(run.pages);
  co_return co_await filesystem_->write(id, run.offset, data.get_span(),
                                        {.is_store = true, .shared_data = data});
}

}  // namespace rollfs
