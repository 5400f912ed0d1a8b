// Keeps the session in a RecoveryMemory, and continues the session of a daemon that has crashed.
#include <fcntl.h>

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "fuse/session/kernel_session.h"

namespace rollfs {

void KernelSession::publish_state(RecoveryMemory& memory) {
  table_.publish_state(memory);
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
    if (const KernelInode& state = table_.get_inode(inode); state.open_count > 0) {
      const OpenCounts counts = open_files_.get_open_counts(state.id);
      RecordedInode& recorded = table_.get_record().get_inode(inode);
      recorded.open_count = state.open_count;
      recorded.read_write_count = state.read_write_count;
      recorded.writable_count = counts.writable;
      recorded.executing_count = counts.executing;
    }
  }
  for (PendingRequest& request : requests_) {
    if (request.is_linked() && request.is_change) {  // It was submitted without a receipt.
      attach_receipt(request);
      if (request.receipt != nullptr && request.state != RequestState::kWaiting) {
        request.receipt->set_state(ChangeState::kUnknown);
      }
    }
  }
  store_errors_.publish_state();
  lost_locks_.publish_state();
  file_locks_.publish_state();
  failed_appends_.publish_state();
  size_updater_.publish_state();
  open_files_.get_program_guard().publish_state();
}

void KernelSession::describe_connection(StateWriter& writer) const {
  init_responder_.save_state(writer);
  metadata_cache_.get_name_revoker().save_state(writer);
}

// Each step records a loss before it removes the cause, so another crash only repeats the report.
void KernelSession::recover_state(RecoveryMemory& memory, StateReader& connection) {
  // A request that has survived one crash and was running at the next may be the cause of both.
  repeats_resent_requests_ = std::exchange(memory.repeated_request_count, 0) == 0;
  init_responder_.restore_state(connection);
  metadata_cache_.get_name_revoker().restore_state(connection);
  metadata_cache_.get_name_revoker().recover_absent_names(table_.recover_state(memory));
  store_errors_.set_lease_expiry(shared_state_.lease_expiry);
  store_errors_.recover_state();
  lost_locks_.recover_state();
  file_locks_.recover_state();
  failed_appends_.recover_state();
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
    recover_inode(inode);
  }
  open_files_.set_filesystem(nullptr);
  open_files_.recover_files();
  open_files_.get_program_guard().recover_state();
  metadata_cache_.inherit_replies();
  reconciler_.suspect_all_inodes();
  writable_pages_.inherit_pages(shared_state_.inodes_with_pages.list_inodes());
  mapped_reads_.import_files(shared_state_.inodes_with_pages);
  dropped_pages_.check_inherited_files();
  page_invalidator_.start_invalidating_all();
  orphans_.add_nameless_inodes();
}

void KernelSession::recover_inode(KernelInodeId inode) {
  RecordedInode& recorded = table_.get_record().get_inode(inode);
  if (recorded.writable_count > 0 || recorded.executing_count > 0) {
    open_files_.restore_counts(
        inode, {.write_only = recorded.writable_count -
                              std::min(recorded.writable_count, recorded.read_write_count),
                .writable = recorded.writable_count,
                .executing = recorded.executing_count});
  }
  if (recorded.has_unwritten_data) {
    table_.record_loss(inode);
    store_errors_.record_lost_writes(recorded.id);
  }
  if (recorded.has_unwritten_stores) {
    store_errors_.record_lost_stores(inode, {EIO, "the daemon crashed"});
  }
  order_stores();
  recorded.has_unwritten_data = recorded.has_unwritten_stores = false;
}

void KernelSession::attach_receipt(PendingRequest& request) {
  request.recorded_change =
      table_.get_record().begin_change(request.header.unique & ~kResentRequestFlag);
  request.receipt =
      request.recorded_change != nullptr ? &request.recorded_change->receipt : nullptr;
}

// Continues a request that an earlier incarnation has received.
Task<> KernelSession::resume_request(PendingRequest& request) {
  const int resent_count = request.is_resent() ? 1 : 0;
  if (request.is_resent() && !repeats_resent_requests_) {
    count_probe("fuse.resent_request_failed");
    co_return co_await reject_request(request, EIO);
  }
  table_.get_record().add_repeated_requests(resent_count);
  const ScopeExit finish([&] { table_.get_record().add_repeated_requests(-resent_count); });
  if (may_have_effect(request.receipt)) {
    if (const Result<> result = co_await filesystem_->resolve_receipt(*request.receipt); !result) {
      log_warning("FUSE opcode {} may or may not have taken effect: {}", request.header.opcode,
                  result.error().to_string());
      co_return co_await reject_request(request, EIO);
    }
  }
  co_await run_request(request);
}

void KernelSession::fail_waiting_requests() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    if (PendingRequest& request = *next++; request.state == RequestState::kWaiting) {
      scheduler_.try_abandon_request(request, EIO);
    }
  }
}

void KernelSession::handle_forget(KernelInodeId inode, uint64_t count) {
  if (inode == 0) {  // An exported table has erased it in release_inode().
    return;
  }
  if (reconciler_.is_suspect(inode) && count >= table_.get_inode(inode).lookup_count) {
    discard_descriptors(inode);
  }
  references_.forget_inode(inode, count);
  reconciler_.record_forget(inode);
}

// The identifier stays reserved, in case the kernel does get the inode from a late caller.
bool KernelSession::try_release_forgotten_inode(KernelInodeId inode) {
  const auto uses_inode = [&](const PendingRequest& request) {
    return request.header.nodeid == inode || request.entry_inode == inode ||
           request.state == RequestState::kAbandoned;
  };
  if (mode_ != Mode::kServing || !scheduler_.can_serve() || page_writer_.is_writing(inode) ||
      std::ranges::any_of(requests_, uses_inode)) {
    return false;
  }
  if (table_.get_inode(inode).open_count > 0) {
    discard_descriptors(inode);
    return false;  // That can have started a flush.
  }
  count_probe("fuse.forgotten_inode_released");
  references_.release_inode(inode);
  return true;
}

// Removes the descriptors that a crashed daemon has counted, but that the kernel does not have.
void KernelSession::discard_descriptors(KernelInodeId inode) {
  KernelInode& state = table_.get_inode(inode);
  if (std::exchange(state.open_count, 0) == 0) {
    return;
  }
  RecordedInode& recorded = table_.get_record().get_inode(inode);
  recorded.read_write_count = recorded.writable_count = recorded.executing_count = 0;
  order_stores();
  recorded.open_count = 0;
  open_files_.restore_counts(inode, {});
  open_files_.record_release(inode, O_RDONLY);
  while (state.read_write_count > 0) {
    writable_pages_.remove_descriptor(inode, O_RDWR);
  }
}

}  // namespace rollfs
