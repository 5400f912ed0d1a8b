// Connects the requests of the kernel to the RequestScheduler, and watches the lease and signals.
#include "base/log.h"
#include "base/probe.h"
#include "fuse/host/fatal_signal.h"
#include "fuse/host/process_status.h"
#include "fuse/session/kernel_session.h"

namespace rollfs {
namespace {

constexpr Duration kLeasePollInterval = 500ms;
constexpr Duration kSignalPollInterval = 500ms;

// An exit faults on the pages of the thread's robust mutexes. After an error, it leaves them locked
// (exit_robust_list() in kernel/futex/core.c).
bool is_releasing_robust_mutex(const PendingRequest& request) {
  return request.is_interrupted && request.is_page_read() && is_exiting(request.header.pid);
}

PendingRequest& to_pending(ScheduledRequest& request) {
  return static_cast<PendingRequest&>(request);  // NOLINT(*-static-cast-downcast)
}

// Returns the inodes that the kernel keeps until the reply to `request`. They may be equal.
std::array<KernelInodeId, 2> list_named_inodes(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  switch (request.header.opcode) {
    case FUSE_LINK:
      return {inode, request.get_argument<fuse_link_in>().oldnodeid};
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return {inode, request.get_argument<fuse_rename_in>().newdir};
    case FUSE_COPY_FILE_RANGE:
      return {inode, request.get_argument<fuse_copy_file_range_in>().nodeid_out};
    default:
      return {inode, inode};
  }
}

}  // namespace

void KernelSession::submit_request(PendingRequest& request) {
  request.is_repeatable =
      Operations::find_handler(request.header.opcode).is_repeatable || request.worker_job;
  request.is_change = !request.is_repeatable;
  if (request.is_change) {
    attach_receipt(request);
  }
  if (!request.is_resent()) {  // fuse_resend() puts those before all others.
    table_.get_record().erase_inherited_changes();
  }
  request.has_immutable_file = table_.get_inode(request.header.nodeid).is_immutable;
  page_invalidator_.begin_request(request);
  size_updater_.begin_request(request);
  scheduler_.submit_request(request);
}

Task<> KernelSession::execute_request(ScheduledRequest& request) {
  PendingRequest& pending = to_pending(request);
  return throttle_.try_start(pending) ? run_or_resume(pending) : execute_when_admitted(pending);
}

Task<> KernelSession::execute_when_admitted(PendingRequest& request) {
  co_await throttle_.start_when_admitted(request);
  co_await run_or_resume(request);
}

Task<> KernelSession::run_or_resume(PendingRequest& request) {
  return request.is_resent() || may_have_effect(request.receipt) ? resume_request(request)
                                                                 : run_request(request);
}

void KernelSession::fail_request(ScheduledRequest& request, int error_code) {
  if (request.state == RequestState::kAbandoned) {
    for (const KernelInodeId inode : list_named_inodes(to_pending(request))) {
      ++table_.get_inode(inode).lookup_count;
    }
  }
  // After EINTR the kernel unhashes the dentries, which suits only a rename that may take effect.
  const uint32_t opcode = to_pending(request).header.opcode;
  const bool keeps_dentries = opcode == FUSE_RMDIR || opcode == FUSE_UNLINK ||
                              ((opcode == FUSE_RENAME || opcode == FUSE_RENAME2) &&
                               request.state == RequestState::kWaiting);
  send_error(to_pending(request), error_code == EINTR && keeps_dentries ? ECANCELED : error_code);
}

void KernelSession::fail_page_reads(KernelInodeId inode) {
  for (auto next = requests_.begin(); next != requests_.end();) {
    if (PendingRequest& request = *next++; request.is_page_read() &&
                                           request.header.nodeid == inode &&
                                           request.state == RequestState::kRunning && has_lease()) {
      count_probe("fuse.page_read_failed_for_caller");
      const auto read = request.get_argument<fuse_read_in>();
      log_warning(
          "the page READ of {} bytes at offset {} of inode {} fails: it can block a change of the "
          "cached size",
          read.size, read.offset, table_.get_inode(inode).id.number);
      scheduler_.try_abandon_request(request, EIO);
    }
  }
}

void KernelSession::discard_result(ScheduledRequest& request) {
  open_files_.cancel_open(to_pending(request));
  undo_lookup(to_pending(request));
}

bool KernelSession::must_start_during_pause(ScheduledRequest& request) {
  // Once a freeze is in force, a truncation waits for the thaw, and with it a flush of its file.
  const bool is_draining = mode_ == Mode::kDraining || change_drain_count_ > 0;
  const fuse_in_header& header = to_pending(request).header;
  const bool may_belong_to_retry = table_.get_inode(header.nodeid).is_directory ||
                                   header.opcode == FUSE_GETATTR || header.opcode == FUSE_GETXATTR;
  // A running request can wait for a call that a worker makes through the mount.
  return mode_ != Mode::kSuspended &&
         ((is_draining && writable_pages_.is_needed_for_flush(to_pending(request))) ||
          (mode_ == Mode::kDraining &&
           open_files_.get_size_guard().blocks_size_change(to_pending(request))) ||
          (is_draining && may_belong_to_retry && is_finishing_retries()) ||
          to_pending(request).worker_job || to_pending(request).has_call_lock());
}

void KernelSession::release_request(ScheduledRequest& request) {
  if (request.state == RequestState::kAbandoned) {
    directory_mover_.restore_dentries(to_pending(request));
    for (const KernelInodeId inode : list_named_inodes(to_pending(request))) {
      references_.forget_inode(inode, 1);
    }
  }
  if (const RecordedChange* const change =
          std::exchange(to_pending(request).recorded_change, nullptr)) {
    table_.get_record().end_change(*change);
    request.receipt = nullptr;
  }
  if (const fuse_in_header& header = to_pending(request).header;
      table_.get_record().find_creation(header.nodeid, header.pid) != nullptr) {
    table_.get_record().end_creation(header.nodeid);
  }
  requests_.erase(to_pending(request).position);
}

void KernelSession::record_interrupt(uint64_t request_id) {
  const auto request = std::ranges::find_if(
      requests_, [&](const Request& pending) { return pending.header.unique == request_id; });
  if (request != requests_.end()) {
    request->is_interrupted = true;
  } else {
    file_locks_.interrupt_request(request_id);
  }
}

// The kernel sends INTERRUPT for the first signal of any kind and for no later one, and then waits
// for the reply (request_wait_answer() in fs/fuse/dev.c). A call on a local disk never fails with
// EINTR, so only a thread that will not see the result gets it.
Task<> KernelSession::end_waits_of_killed_callers() {
  while (true) {
    co_await sleep_for(loop_, kSignalPollInterval);
    co_await wait_until_resumed();
    const TimePoint latest_arrival = loop_.get_time() - kSignalPollInterval;
    const bool may_miss_interrupts = memory_limiter_.is_over_limit();
    for (auto next = requests_.begin(); next != requests_.end();) {
      if (PendingRequest& request = *next++;
          request.state != RequestState::kAbandoned &&
          (request.is_interrupted ||
           (may_miss_interrupts && request.arrival_time < latest_arrival)) &&
          has_fatal_signal(static_cast<pid_t>(request.header.pid)) &&
          !is_releasing_robust_mutex(request)) {
        count_probe("fuse.caller_killed");
        memory_limiter_.admit_exiting_process();
        scheduler_.try_abandon_request(request, EINTR);
      }
    }
    // The error of a cancelled change carries no size, and need not wait for the other nodes.
    for (const PendingRequest& request : requests_) {
      if (const KernelInodeId inode = find_resized_inode(request);
          filesystem_ != nullptr && request.state == RequestState::kRunning &&
          request.cancellation.is_set() && table_.get_inode(inode).open_count > 0) {
        filesystem_->start_size_refresh(table_.get_inode(inode).id);
      }
    }
  }
}

Task<> KernelSession::monitor_lease() {
  co_await wait_until_resumed();  // Until then, the lease of the predecessor stays published.
  while (true) {
    const TimePoint expiry = backend_->get_lease_expiry();
    const TimePoint now = loop_.get_time();
    if (now - SizeInflater::kSupervisorDelay >= shared_state_.lease_expiry.load()) {
      open_files_.get_size_inflater().assume_supervisor_inflation();
      if (now < expiry) {
        open_files_.get_size_inflater().handle_lease_renewal();
      }
    }
    // After a crash, the end of the last lease dates the losses.
    shared_state_.lease_expiry = std::max(expiry, std::min(shared_state_.lease_expiry.load(), now));
    if (now < expiry) {
      store_errors_.set_lease_expiry(expiry);
      co_await sleep_until(std::min(expiry, now + kLeasePollInterval));
    } else {
      writable_pages_.set_lease_validity(false);
      page_invalidator_.start_invalidating_all();
      open_files_.get_size_inflater().handle_lease_expiry();
      co_await wait_for_lease();
      open_files_.get_size_inflater().handle_lease_renewal();
      writable_pages_.set_lease_validity(true);
    }
  }
}

}  // namespace rollfs
