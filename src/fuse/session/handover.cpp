// Suspends the session, and passes its state to another daemon.
#include "fuse/session/kernel_session.h"

namespace rollfs {

Task<Result<>> KernelSession::suspend() {
  if (file_lock_manager_ != nullptr && !is_stopping_) {
    mode_ = Mode::kDraining;
  }
  while (mode_ == Mode::kDraining &&
         (running_requests_.get_task_count() > 0 || page_writer_.has_queued_stores())) {
    co_await running_requests_.join();
    co_await page_writer_.join();
  }
  if (mode_ != Mode::kDraining) {
    co_return make_error(EBUSY, "the node is not serving");
  }
  mode_ = Mode::kSuspended;
  pages_.set_suspended(true);
  mapped_reads_.export_files(shared_state_.inodes_with_pages);
  file_locks_.suspend();
  co_return {};
}

void KernelSession::resume() {
  if (mode_ == Mode::kSuspended && file_lock_manager_ != nullptr) {
    file_locks_.attach_manager(*file_lock_manager_);
  }
  mode_ = Mode::kServing;
  resumed_.notify_all();
  pages_.set_suspended(false);
  queue_deferred_write_backs(std::nullopt);
  start_waiting_requests();
}

Result<> KernelSession::save_state(SnapshotWriter& writer) const {
  if (mode_ != Mode::kSuspended) {
    return make_error(EBUSY, "the node has stopped serving");
  }
  table_.save_state(writer);
  init_responder_.save_state(writer);
  requests_.save_state(writer);
  twins_.save_state(writer);
  page_writer_.save_state(writer);
  pages_.save_state(writer);
  names_.save_state(writer);
  file_locks_.save_state(writer);
  return {};
}

Result<> KernelSession::restore_state(InodeTable table, SnapshotReader& reader) {
  mode_ = Mode::kSuspended;
  pages_.set_suspended(true);
  table_ = std::move(table);
  metadata_cache_.inherit_replies();
  init_responder_.restore_state(reader);
  requests_.restore_state(reader);
  for (const Request& request : requests_) {
    reader.require(Operations::find_handler(request.header.opcode).execute != nullptr &&
                       request.header.nodeid < table_.get_id_limit(),
                   "a waiting request has an unknown opcode or inode");
    pages_.begin_request(request);
  }
  twins_.restore_state(reader);
  page_writer_.restore_state(reader);
  pages_.restore_state(reader);
  mapped_reads_.import_files(shared_state_.inodes_with_pages);
  names_.restore_state(reader);
  TRY(file_locks_.restore_state(reader));
  return reader.get_status();
}

Task<> KernelSession::wait_until_resumed() {
  while (mode_ == Mode::kSuspended) {
    co_await resumed_.wait();
  }
}

}  // namespace rollfs
