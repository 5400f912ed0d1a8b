// Attaches and detaches the filesystems of successive incarnations.
#include "base/probe.h"
#include "fuse/session/kernel_session.h"

namespace rollfs {

Task<> KernelSession::attach_filesystem(Filesystem& filesystem) {
  set_filesystem(filesystem);
  const bool is_rejoin = get_protocol().has_value();
  init_responder_.send_reply(filesystem, options_.mount_flags);
  co_await references_.restore_references();
  if (filesystem_ != nullptr) {  // Else the session has stopped meanwhile.
    store_errors_.clear_losses_of_freed_files();
    co_await store_errors_.share_losses();
  }
  if (filesystem_ != nullptr) {
    directory_mover_.watch_all_directories();
    create_operations();
    if (is_rejoin) {
      permissions_.refresh_all_inodes(filesystem);
      futexes_.check_all_files();
    }
  }
}

void KernelSession::resume_filesystem(Filesystem& filesystem) {
  CHECK(mode_ == Mode::kSuspended);
  set_filesystem(filesystem);
  directory_mover_.watch_all_directories();
  create_operations();
  permissions_.resume_refresh(filesystem);
  futexes_.check_all_files();
}

void KernelSession::attach_file_locks(FileLockManager& file_locks) {
  file_lock_manager_ = &file_locks;
  file_locks.set_close_barrier(std::bind_front(&FileLockHandler::wait_for_closes, &file_locks_));
  if (mode_ == Mode::kSuspended) {
    resume();
  } else {
    file_locks_.attach_manager(file_locks);
  }
}

void KernelSession::detach_filesystem(const std::vector<InodeId>& lost_files) {
  file_locks_.detach_manager();
  file_lock_manager_ = nullptr;
  scheduler_.detach_filesystem();
  split_calls_.end_all_calls();
  if (operations_) {  // A rejoin can fall between two requests of one call.
    inherited_names_ = operations_->get_resolved_names();
  }
  operations_.reset();
  open_files_.get_program_guard().cancel_completion();
  permissions_.detach_filesystem();
  filesystem_ = nullptr;
  open_files_.set_filesystem(nullptr);
  recorder_.set_filesystem(nullptr);
  store_errors_.detach_filesystem();
  references_.detach_filesystem(lost_files);
  for (const InodeId id : lost_files) {
    store_errors_.record_lost_writes(id);
  }
  // The device of a snapshot mount can have been written. Its cached files get new inodes, so that
  // no descriptor mixes the pages of both states.
  if (scheduler_.get_change_policy() == ChangePolicy::kFail && !scheduler_.is_stopped() &&
      !table_.is_exported()) {
    for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
      if (table_.get_inode(inode).is_immutable) {
        table_.mark_freed(inode);
        shared_state_.inodes_with_pages.insert(inode);
      }
    }
  }
  metadata_cache_.revoke_all();
  scheduler_.reset_requests();
  page_watcher_.detach_filesystem();
  writable_pages_.detach_filesystem();
  resume();
  page_invalidator_.start_invalidating_all();
}

bool KernelSession::can_enforce_acls() const {
  const std::optional<KernelProtocol> protocol = get_protocol();
  return !protocol || (protocol->flags & FUSE_POSIX_ACL) != 0;
}

Task<> KernelSession::drain_changes() {
  {
    ++change_drain_count_;
    retry_deadline_ = loop_.get_time() + kRetryDrainTimeout;
    const ScopeExit finish_drain([this] { --change_drain_count_; });
    scheduler_.set_change_policy(scheduler_.get_change_policy());  // Starts waiting truncations.
    co_await finish_retries();
    co_await wait_for_running_changes();
    co_await writable_pages_.flush_all();
    while (is_finishing_retries()) {
      co_await finish_retries();
      co_await wait_for_running_changes();
    }
  }
  co_await wait_for_running_changes();
}

bool KernelSession::is_finishing_retries() const {
  return loop_.get_time() < retry_deadline_ && operations_ && operations_->has_unfinished_renames();
}

Task<> KernelSession::finish_retries() {
  constexpr Duration kPollInterval = 1ms;
  while (is_finishing_retries()) {
    scheduler_.set_change_policy(scheduler_.get_change_policy());  // Starts waiting requests.
    co_await sleep_for(loop_, kPollInterval);
  }
}

Task<> KernelSession::wait_for_running_changes() {
  constexpr Duration kPollInterval = 2ms;
  while (scheduler_.has_running_changes() || split_calls_.has_writes()) {
    co_await sleep_for(loop_, kPollInterval);
  }
}

Task<> KernelSession::stop() {
  co_await wait_until_resumed();
  file_locks_.stop();
  store_errors_.stop_waiting();
  writable_pages_.set_frozen(false);
  scheduler_.stop();
  co_await scheduler_.join();
  co_await wait_for_reply_writers();
  co_await permissions_.wait_for_read();
  co_await open_files_.get_program_guard().wait_for_completion();
  co_await writable_pages_.flush_all();
  co_await page_watcher_.release_all_files();
  detach_filesystem({});
  name_invalidator_.stop();
  directory_mover_.stop();
  metadata_cache_.stop();
  co_await open_files_.stop();
  co_await page_invalidator_.join();
  co_await mount_worker_.stop();
  co_await workers_.join();
}

void KernelSession::set_filesystem(Filesystem& filesystem) {
  CHECK(filesystem_ == nullptr);
  filesystem_ = &filesystem;
  open_files_.set_filesystem(&filesystem);
  recorder_.set_filesystem(&filesystem);
  references_.attach_filesystem(filesystem);
  store_errors_.attach_filesystem(filesystem);
  writable_pages_.attach_filesystem(filesystem);
  page_watcher_.attach_filesystem(filesystem);
}

void KernelSession::create_operations() {
  operations_.emplace(
      loop_, workers_, mount_worker_, *filesystem_, table_, name_invalidator_, directory_mover_,
      page_invalidator_, metadata_cache_, permissions_, throttle_, store_errors_.get_reports(),
      open_files_, split_calls_, filesystem_->has_acls() && can_enforce_acls(),
      [this] {
        return scheduler_.get_change_policy() == ChangePolicy::kWait && change_drain_count_ == 0 &&
               mode_ == Mode::kServing && !scheduler_.is_stopped();
      },
      options_.mount_flags);
  open_files_.get_program_guard().start_completion(loop_, *filesystem_);
  operations_->inherit_resolved_names(std::exchange(inherited_names_, {}));
  scheduler_.attach_filesystem();
}

}  // namespace rollfs
