#include "fuse/mapping/page_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/log.h"
#include "base/probe.h"
#include "fuse/protocol/file_handle.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Concurrent writes share a commit.
constexpr size_t kMaxConcurrentWriteCount = 16;

// The kernel does not report mmap(), but a writable shared mapping needs such a descriptor. Pages
// that were cached before it was opened need no twins, because mmap() drops them.
bool allows_stores(uint32_t open_flags) { return (open_flags & O_ACCMODE) == O_RDWR; }

}  // namespace

PageWriter::PageWriter(EventLoop& loop, FuseChannel channel, InodeTable& table, PageTwins& twins,
                       PageInvalidator& pages, size_t max_memory_size,
                       std::function<void(KernelInodeId)> forget_inode)
    : loop_(loop),
      channel_(channel),
      table_(table),
      twins_(twins),
      pages_(pages),
      page_size_(::getpagesize()),
      max_page_count_(max_memory_size / page_size_),
      forget_inode_(std::move(forget_inode)),
      merge_tasks_(loop) {}

void PageWriter::detach_filesystem() {
  merge_tasks_.cancel_all();
  filesystem_ = nullptr;
  twins_.clear();
  queued_page_count_ = 0;
  for (auto& [inode, queue] : std::exchange(queues_, {})) {
    record_loss(inode, {EIO, "the node left the cluster"});
    send_replies(queue, queue.last_batch);
    forget_inode_(inode);
  }
}

void PageWriter::add_descriptor(KernelInodeId inode, uint32_t flags) {
  table_.get_inode(inode).read_write_count += allows_stores(flags) ? 1 : 0;
}

void PageWriter::remove_descriptor(KernelInodeId inode, uint32_t flags) {
  // A mapping holds its descriptor, and munmap() writes its pages back.
  if (allows_stores(flags) && --table_.get_inode(inode).read_write_count == 0) {
    twins_.erase(inode);
  }
}

void PageWriter::erase_inode(KernelInodeId inode) {
  twins_.erase(inode);
  losses_.erase(inode);
}

void PageWriter::record_page_read(const Request& request, const BufferList& data) {
  if (table_.get_inode(request.header.nodeid).read_write_count > 0) {
    const auto read = request.get_argument<fuse_read_in>();
    twins_.insert(request.header.nodeid, {read.offset, read.offset + read.size}, data);
  }
}

void PageWriter::queue_write_back(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  ArgumentReader arguments(request.arguments);
  const auto input = arguments.read<fuse_write_in>();
  const ByteSpan data = arguments.get_remaining();
  for (size_t position = 0; position < data.size();) {
    const uint64_t offset = input.offset + position;
    const size_t size = std::min(page_size_ - (offset % page_size_), data.size() - position);
    queue_page(inode, offset, data.subspan(position, size));
    position += size;
  }
  const auto queue = queues_.find(inode);
  if (queue == queues_.end() || pages_.is_invalidating(inode)) {
    channel_.send_reply(request.header.unique, as_message(fuse_write_out{.size = input.size}));
  } else {
    queue->second.replies.push_back({request.header.unique, input.size, queue->second.last_batch});
  }
}

// `data` lies within one page.
void PageWriter::queue_page(KernelInodeId inode, uint64_t offset, ByteSpan data) {
  const size_t start = offset % page_size_;
  Buffer* twin = twins_.find(inode, offset - start);
  if (twin == nullptr) {
    record_loss(inode, {EIO, "the page was read before the node left the cluster"});
    return;
  }
  // The twin ends where the file did, and stores past the end of a file have no effect.
  const ByteSpan original = twin->get_span().subspan(std::min(start, twin->size()));
  data = data.first(std::min(data.size(), original.size()));
  if (std::ranges::equal(data, original.first(data.size()))) {
    return;
  }
  Buffer modified = Buffer::copy_from(twin->get_span());
  std::ranges::copy(data, modified.get_mutable_span().subspan(start).begin());

  MergeQueue& queue = queues_[inode];
  if (queue.last_batch == 0) {
    ++table_.get_inode(inode).lookup_count;
    merge_tasks_.spawn(merge_batches(inode));
  }
  if (queue.pages.empty()) {
    queue.last_batch = ++last_batch_;
  }
  const auto [page, is_inserted] = queue.pages.try_emplace(offset - start, ChangedPage{*twin, {}});
  queued_page_count_ += is_inserted ? 1 : 0;
  page->second.modified = modified;
  *twin = std::move(modified);
}

void PageWriter::send_early_replies(KernelInodeId inode) {
  if (const auto queue = queues_.find(inode); queue != queues_.end()) {
    send_replies(queue->second, queue->second.last_batch);
  }
}

void PageWriter::send_replies(MergeQueue& queue, uint64_t last_batch) {
  auto reply = queue.replies.begin();
  for (; reply != queue.replies.end() && reply->batch <= last_batch; ++reply) {
    channel_.send_reply(reply->request_id, as_message(fuse_write_out{.size = reply->size}));
  }
  queue.replies.erase(queue.replies.begin(), reply);
}

void PageWriter::record_loss(KernelInodeId inode, const Error& error) {
  count_probe("fuse.mapped_stores_lost");
  const KernelInode& state = table_.get_inode(inode);
  const StoreLoss& loss = losses_[inode];
  if (loss.error_code == 0 || !loss.notified_handles.empty()) {
    log_warning("stores to a mapping of inode {} are lost: {}", state.id.number, error.to_string());
  }
  set_error(inode, error.code == ENOSPC ? ENOSPC : EIO);
}

void PageWriter::set_error(KernelInodeId inode, int error_code) {
  losses_[inode] = {.error_code = error_code,
                    .handle_limit = table_.get_inode(inode).next_handle_number};
}

Result<> PageWriter::take_error(KernelInodeId inode, uint64_t file_handle) {
  const auto found = losses_.find(inode);
  if (found == losses_.end()) {
    return {};
  }
  StoreLoss& loss = found->second;
  const uint32_t handle = decode_file_handle(file_handle).serial_number;
  // As on a local filesystem, a later descriptor gets an error that no other has got.
  if ((handle < loss.handle_limit || loss.notified_handles.empty()) &&
      loss.notified_handles.insert(handle).second) {
    return make_error(loss.error_code);
  }
  return {};
}

bool PageWriter::is_over_capacity() const {
  return twins_.get_page_count() + (2 * queued_page_count_) > max_page_count_;
}

Task<> PageWriter::wait_for_merges(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  if (request.is_page_read() && table_.get_inode(inode).read_write_count > 0) {
    co_await free_memory();
  }
  co_await wait_for_inode(inode);
  if (request.header.opcode == FUSE_COPY_FILE_RANGE) {
    co_await wait_for_inode(request.get_argument<fuse_copy_file_range_in>().nodeid_out);
  }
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

// Spares the newest pages, which a read() into the mapping may have pinned: the kernel would drop
// them all the same, and the data of that read() with them.
Task<> PageWriter::free_memory() {
  while (is_over_capacity()) {
    const Mutex::Guard guard = co_await eviction_mutex_.lock();
    if (twins_.get_page_count() > max_page_count_ / 2 && is_over_capacity()) {
      count_probe("fuse.twins_evicted");
      for (auto& [inode, ranges] : twins_.list_oldest_half()) {
        co_await pages_.invalidate_ranges(inode, std::move(ranges));
      }
    } else if (is_over_capacity()) {
      co_await batch_finished_.wait();
    }
  }
}

Task<> PageWriter::merge_batches(KernelInodeId inode) {
  MergeQueue& queue = queues_.at(inode);
  while (!queue.pages.empty()) {
    const ChangedPages pages = std::exchange(queue.pages, {});
    queue.running_batch = queue.last_batch;
    if (const Result<> result = co_await merge_pages(table_.get_inode(inode).id, pages); !result) {
      co_await pages_.invalidate_pages(inode);  // They still show the lost stores.
      record_loss(inode, result.error());
    }
    queued_page_count_ -= pages.size();
    send_replies(queue, queue.running_batch);
    batch_finished_.notify_all();
  }
  queues_.erase(inode);
  forget_inode_(inode);
}

Task<Result<>> PageWriter::merge_pages(InodeId id, const ChangedPages& pages) {
  std::vector<Task<Result<>>> writes;
  for (auto end = pages.begin(); end != pages.end();) {
    const auto begin = end;
    for (size_t size = 0; end != pages.end() && end->first == begin->first + size &&
                          size < Filesystem::kMaxTransferSize;
         ++end) {
      size += end->second.modified.size();
    }
    writes.push_back(merge_run(id, begin, end));
  }
  return run_all(loop_, std::move(writes), kMaxConcurrentWriteCount);
}

// The pages are contiguous.
Task<Result<>> PageWriter::merge_run(InodeId id, ChangedPages::const_iterator begin,
                                     ChangedPages::const_iterator end) {
  BufferList original_pages;
  BufferList modified_pages;
  for (auto page = begin; page != end; ++page) {
    original_pages.push_back(page->second.original);
    modified_pages.push_back(page->second.modified);
  }
  const Buffer original = concatenate_buffers(original_pages);
  const Buffer modified = concatenate_buffers(modified_pages);
  co_return co_await filesystem_->write(id, begin->first, modified.get_span(),
                                        {.original_data = original.get_span()});
}

}  // namespace rollfs
