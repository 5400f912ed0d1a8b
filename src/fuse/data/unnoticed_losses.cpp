// The part of StoreErrors that fails the readers of a file whose writer learns nothing of its loss.
#include "base/log.h"
#include "fs/shared_memory/shared_memory_formats.h"
#include "fuse/data/store_errors.h"
#include "fuse/host/fatal_signal.h"
#include "fuse/host/process_status.h"
#include "fuse/protocol/file_handle.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kClosePollInterval = 50ms;
constexpr Duration kDescriptorScanTimeout = 10s;
// The lock of the inode can wait for an invalidation, and that for the caller's write-back.
constexpr Duration kBlockingTimeout = 10s;

// Is empty after an error.
Task<Buffer> read_header(Filesystem& filesystem, InodeId id) {
  const Result<BufferList> header = co_await filesystem.read(id, 0, kSharedMemoryHeaderSize);
  co_return header ? concatenate_buffers(*header) : Buffer();
}

// True if `directory` has the SQLite log or the LMDB data file that belongs to the file `name`.
Task<bool> has_database(Filesystem& filesystem, InodeId directory, std::string_view name) {
  const std::optional<std::string> log_name = find_sqlite_log_name(name);
  const std::optional<std::string> other_name = log_name ? log_name : find_lmdb_data_name(name);
  if (!other_name) {
    co_return false;
  }
  const Result<Entry> entry = co_await filesystem.lookup(directory, *other_name);
  if (!entry) {
    co_return false;
  }
  const InodeId id = entry->attributes.id;
  const bool is_database =
      log_name || decode_lmdb_meta_page((co_await read_header(filesystem, id)).get_span());
  filesystem.drop_references(id, 1);
  co_return is_database;
}

}  // namespace

void StoreErrors::record_unnoticed_loss(InodeId id, bool overrides_report) {
  const auto [loss, is_new] = unnoticed_losses_.try_emplace(id);
  loss->second |= overrides_report;
  publish_unnoticed_loss(id);
  if (is_new && filesystem_ != nullptr) {
    start_call(block_reads(id));
  }
}

Task<> StoreErrors::check_notification(InodeId id, bool has_failing_close) {
  const LostStoreSignaler::ScanResult scan = co_await signaler_.scan_file(id.number);
  const bool has_unmapping_process = !scan.unmapping_process_ids.empty();
  if (scan.is_complete && !has_unmapping_process &&
      (scan.has_notified_process || has_failing_close)) {
    co_return;
  }
  log_warning("the writer of inode {} may not learn of its lost stores: {}", id.number,
              !scan.is_complete       ? "the scan of /proc has timed out"
              : has_unmapping_process ? "a process without a descriptor is unmapping a file"
                                      : "no process that maps it was found");
  record_unnoticed_loss(id);
  // sendfile() could read the page under write-back. No descriptor is opened before the rejoin.
  if (scan.has_descriptor && !has_unmapping_process && filesystem_ == nullptr) {
    co_return;
  }
  co_await wait_for_blocked_reads(id);
}

Task<> StoreErrors::wait_for_blocked_reads(InodeId id) {
  for (Duration duration{0};
       unnoticed_losses_.contains(id) && duration < kBlockingTimeout && !is_stopping_;) {
    co_await sleep_for(loop_, kPollInterval);
    duration += filesystem_ != nullptr ? kPollInterval : 0s;
  }
}

Task<> StoreErrors::record_failed_close(KernelInodeId inode, uint64_t file_handle,
                                        uint32_t thread_id) {
  const bool is_noticed = co_await signaler_.will_notice_close_error(thread_id);
  const bool has_notified_caller = failed_closes_[{inode, file_handle}] |= is_noticed;
  if (!has_notified_caller && filesystem_ == nullptr &&
      can_list_descriptors(static_cast<pid_t>(thread_id))) {
    co_await wait_for_last_close_record(inode, file_handle, thread_id);
  }
}

// Nothing waits for the RELEASE, so the job could succeed long before the rejoin marks its file.
// Neither a close() nor a child with an inherited descriptor may wait, so a late result of either
// inspection still ends the wait.
Task<> StoreErrors::wait_for_last_close_record(KernelInodeId inode, uint64_t file_handle,
                                               uint32_t thread_id) {
  const InodeId id = table_.get_inode(inode).id;
  std::optional<bool> has_descriptor;
  TaskScope inspections(loop_);
  inspections.spawn_inline(
      then(signaler_.inspect_close(thread_id), [=, this](const Result<bool>& is_noticed) {
        failed_closes_[{inode, file_handle}] |= is_noticed.value_or(false);
        return Task<>();
      }));
  inspections.spawn_inline(then(scanner_.find_descriptor(id.number), [&](bool is_found) {
    has_descriptor = is_found;
    return Task<>();
  }));
  const TimePoint scan_deadline = loop_.get_time() + kDescriptorScanTimeout;
  while (filesystem_ == nullptr || (!has_descriptor && loop_.get_time() < scan_deadline)) {
    co_await sleep_for(loop_, kClosePollInterval);
    if (has_descriptor == true || failed_closes_[{inode, file_handle}] || is_stopping_ ||
        has_fatal_signal(static_cast<pid_t>(thread_id))) {
      co_return;
    }
  }
  record_unchecked_close(inode, file_handle);
  co_await wait_for_blocked_reads(id);
}

// A child process discards the errors of its inherited descriptors, so only the RELEASE decides.
void StoreErrors::record_release(KernelInodeId inode, uint64_t file_handle) {
  const auto close = failed_closes_.extract({inode, file_handle});
  if (close && !close.mapped()) {
    record_unchecked_close(inode, file_handle);
  }
  last_release_ = {inode, file_handle, close ? std::optional(close.mapped()) : std::nullopt};
}

void StoreErrors::record_writer_release(KernelInodeId inode) {
  const Release release = std::exchange(last_release_, {});
  if (release.inode != inode || !has_lost_mapped_stores(inode)) {
    return;
  }
  const bool is_notified =
      release.is_noticed == true || check_descriptor(inode, release.file_handle);
  if (!is_notified && release.is_noticed == false && has_local_report(inode)) {
    record_unnoticed_loss(table_.get_inode(inode).id, /*overrides_report=*/true);
  }
  const auto writers = writers_.find(inode);
  if (writers == writers_.end()) {
    // A mapping can delay the RELEASE beyond the daemon that has failed the FLUSHes.
    if (!is_notified) {
      record_unnoticed_loss(table_.get_inode(inode).id);
    }
  } else if (is_notified &&
             decode_file_handle(release.file_handle).serial_number < writers->second.handle_limit &&
             --writers->second.unnotified_count == 0) {
    clear_lost_mappings(inode);
  }
}

void StoreErrors::record_unchecked_close(KernelInodeId inode, uint64_t file_handle) {
  if (!check_descriptor(inode, file_handle) && has_unnotified_writer(inode)) {
    // A FLUSH has no open flags. Unless each descriptor has O_RDWR, record_writer_release()
    // decides.
    const KernelInode& state = table_.get_inode(inode);
    record_unnoticed_loss(state.id,
                          /*overrides_report=*/state.read_write_count == state.open_count &&
                              has_lost_mapped_stores(inode) && has_local_report(inode));
  }
}

// Each lost write-back calls this. The count of a loss must not replace that of an earlier one.
void StoreErrors::count_writers(KernelInodeId inode) {
  const KernelInode& state = table_.get_inode(inode);
  const auto writers = writers_.find(inode);
  const bool is_first_loss = writers == writers_.end() ? !has_lost_mapped_stores(inode)
                                                       : writers->second.unnotified_count == 0;
  if (is_first_loss && state.read_write_count > 0) {
    writers_[inode] = {state.next_handle_number, state.read_write_count};
  } else if (writers != writers_.end() &&
             (is_first_loss || writers->second.handle_limit != state.next_handle_number)) {
    writers->second.unnotified_count = UINT32_MAX;
  }
}

Task<Result<>> StoreErrors::block_reads(InodeId id) {
  if (const auto loss = unshared_losses_.find(id); loss != unshared_losses_.end()) {
    CO_TRY(co_await share_loss(id, loss->second));
  }
  const bool is_reported = check_publication(id).has_value();
  if ((!is_reported || (co_await filesystem_->inspect_lost_file(id) == LostFileState::kReported &&
                        unnoticed_losses_[id])) &&
      !co_await is_rebuilt_by_library(id)) {
    if (is_reported) {
      add_unreported_loss(id, {EIO, /*includes_data=*/true});
      unshared_losses_.try_emplace(id);
      CO_TRY(co_await share_loss(id, std::nullopt));
    }
    std::ignore = co_await filesystem_->block_reads_after_loss(id);
  }
  unnoticed_losses_.erase(id);
  table_.get_record().erase_entry(EntryKind::kUnnoticedLoss, 0, id.number);
  co_return {};
}

// The header of a new file can be among the lost stores.
Task<bool> StoreErrors::is_rebuilt_by_library(InodeId id) {
  if (is_shared_memory_header((co_await read_header(*filesystem_, id)).get_span())) {
    co_return true;
  }
  const std::vector<Name> names = table_.list_names(table_.find_inode(id));
  for (const Name& name : names) {
    if (const KernelInode& parent = table_.get_inode(name.parent);
        (parent.has_reference || name.parent == FUSE_ROOT_ID) &&
        co_await has_database(*filesystem_, parent.id, name.text)) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace rollfs
