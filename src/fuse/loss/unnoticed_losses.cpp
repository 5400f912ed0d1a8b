// The part of StoreErrors that fails the readers of a file whose writer learns nothing of its loss.
#include "base/log.h"
#include "fs/shared_memory/shared_memory_formats.h"
#include "fuse/loss/store_errors.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 10ms;
// The lock of the inode can wait for an invalidation, and that for the caller's write-back.
constexpr Duration kBlockingTimeout = 10s;

}  // namespace

void StoreErrors::record_unnoticed_loss(InodeId id) {
  if (unnoticed_losses_.insert(id).second && filesystem_ != nullptr) {
    start_call(block_reads(id));
  }
}

Task<> StoreErrors::check_notification(InodeId id, bool has_failing_close) {
  const LostStoreSignaler::ScanResult scan = co_await signaler_.scan_file(id.number);
  if (scan.is_complete && !scan.has_unmapping_process &&
      (scan.has_notified_process || has_failing_close)) {
    co_return;
  }
  log_warning("the writer of inode {} may not learn of its lost stores: {}", id.number,
              !scan.is_complete            ? "the scan of /proc has timed out"
              : scan.has_unmapping_process ? "a process without a descriptor is unmapping a file"
                                           : "no process that maps it was found");
  record_unnoticed_loss(id);
  // sendfile() could read the page under write-back. No descriptor is opened before the rejoin.
  if (scan.has_descriptor && filesystem_ == nullptr) {
    co_return;
  }
  for (Duration duration{0};
       unnoticed_losses_.contains(id) && duration < kBlockingTimeout && !is_stopping_;) {
    co_await sleep_for(loop_, kPollInterval);
    duration += filesystem_ != nullptr ? kPollInterval : 0s;
  }
}

Task<> StoreErrors::record_failed_close(KernelInodeId inode, uint64_t file_handle,
                                        uint32_t thread_id) {
  const bool is_noticed = co_await signaler_.will_notice_close_error(thread_id);
  failed_closes_[{inode, file_handle}] |= is_noticed;
}

// A child process discards the errors of its inherited descriptors, so only the RELEASE decides.
void StoreErrors::record_release(KernelInodeId inode, uint64_t file_handle) {
  const auto close = failed_closes_.extract({inode, file_handle});
  if (close && !close.mapped() && !check_descriptor(inode, file_handle)) {
    record_unnoticed_loss(table_.get_inode(inode).id);
  }
}

Task<Result<>> StoreErrors::block_reads(InodeId id) {
  if (const auto loss = unshared_losses_.find(id); loss != unshared_losses_.end()) {
    CO_TRY(co_await share_loss(id, loss->second));
  }
  if (!check_publication(id) && !co_await is_rebuilt_by_library(id)) {
    std::ignore = co_await filesystem_->block_reads_after_loss(id);
  }
  unnoticed_losses_.erase(id);
  co_return {};
}

// The header of a new file can be among the lost stores.
Task<bool> StoreErrors::is_rebuilt_by_library(InodeId id) {
  const std::vector<Name> names = table_.list_names(table_.find_inode(id));
  if (std::ranges::any_of(names, is_shared_memory_name, &Name::text)) {
    co_return true;
  }
  const Result<BufferList> header = co_await filesystem_->read(id, 0, kSharedMemoryHeaderSize);
  co_return header&& is_shared_memory_header(concatenate_buffers(*header).get_span());
}

}  // namespace rollfs
