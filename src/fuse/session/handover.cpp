// Suspends the session, and passes its state to another daemon.
#include "fuse/session/kernel_session.h"

namespace rollfs {
namespace {

constexpr StateSection kProtocolSection{"fuse.protocol", SectionKind::kMandatory};
constexpr StateSection kRequestSection{"fuse.requests", SectionKind::kMandatory};
// Always empty, but part of handover format 2.
constexpr StateSection kTwinSection{"fuse.twins", SectionKind::kMandatory};
constexpr StateSection kLostStoreSection{"fuse.lost_stores", SectionKind::kMandatory};
constexpr StateSection kPageSection{"fuse.page_invalidations", SectionKind::kMandatory};
constexpr StateSection kNameSection{"fuse.name_invalidations", SectionKind::kMandatory};
constexpr StateSection kFileLockSection{"fuse.file_locks", SectionKind::kMandatory};
constexpr StateSection kDescriptorSection{"fuse.descriptor_counts"};
constexpr StateSection kInflatedSizeSection{"fuse.inflated_sizes"};
constexpr StateSection kProgramSection{"fuse.running_programs"};
constexpr StateSection kNameExpirySection{"fuse.name_expiry"};
constexpr StateSection kLostLockSection{"fuse.lost_file_locks"};
constexpr StateSection kResolvedNameSection{"fuse.resolved_names"};
constexpr StateSection kSuspectSection{"fuse.suspect_counts"};

using EmptyTwinTable = std::pair<uint64_t, uint32_t>;

}  // namespace

Task<> KernelSession::restrict_caching() {
  co_await store_errors_.clear_obsolete_losses();
  co_await metadata_cache_.restrict_caching();
  co_await writable_pages_.flush_all();
}

void KernelSession::lift_caching_restriction() { metadata_cache_.lift_caching_restriction(); }

// The successor inherits no writable page, so it needs neither their pins nor their reservations.
Task<Result<>> KernelSession::suspend() {
  if (references_.is_restoring()) {
    co_return make_error(EBUSY, "some inodes in use have been unreadable since the rejoin");
  }
  if (file_lock_manager_ != nullptr && !scheduler_.is_stopped()) {
    mode_ = Mode::kDraining;
    retry_deadline_ = loop_.get_time() + kRetryDrainTimeout;
    scheduler_.set_paused(true);
    co_await permissions_.wait_for_read();
    co_await open_files_.get_program_guard().wait_for_completion();
  }
  while (mode_ == Mode::kDraining &&
         (scheduler_.has_running_requests() || is_finishing_retries() || split_calls_.has_calls() ||
          !writable_pages_.is_idle() || size_updater_.has_lookup_counts() ||
          !page_watcher_.is_idle() || !reply_writers_.is_idle())) {
    co_await finish_retries();
    co_await scheduler_.join();
    co_await split_calls_.wait_for_calls();
    co_await size_updater_.release_lookup_counts();
    co_await writable_pages_.flush_all();
    co_await page_watcher_.finish_tasks();
    co_await wait_for_reply_writers();
  }
  if (mode_ != Mode::kDraining) {
    co_return make_error(EBUSY, "the node is not serving");
  }
  mode_ = Mode::kSuspended;
  operations_->prepare_handover();
  page_invalidator_.set_suspended(true);
  mount_worker_.set_suspended(true);
  page_watcher_.set_suspended(true);
  mapped_reads_.export_files(shared_state_.inodes_with_pages);
  file_locks_.suspend();
  lost_locks_.apply_process_events();
  co_return {};
}

Task<> KernelSession::wait_for_reply_writers() {
  constexpr Duration kPollInterval = 100us;
  while (!reply_writers_.is_idle()) {
    co_await sleep_for(loop_, kPollInterval);
  }
}

void KernelSession::resume() {
  if (mode_ == Mode::kSuspended && file_lock_manager_ != nullptr) {
    file_locks_.attach_manager(*file_lock_manager_);
  }
  mode_ = Mode::kServing;
  resumed_.notify_all();
  page_invalidator_.set_suspended(false);
  page_watcher_.set_suspended(false);
  mount_worker_.set_suspended(false);
  scheduler_.set_paused(false);
}

Result<> KernelSession::save_state(StateWriter& writer) const {
  if (mode_ != Mode::kSuspended) {
    return make_error(EBUSY, "the node has stopped serving");
  }
  if (scheduler_.has_interrupted_changes()) {
    return make_error(EBUSY, "a change from before the rejoin has not finished");
  }
  // No FORGET would end the references of `writable_pages_` in the successor.
  table_.save_state(writer,
                    [&](KernelInodeId inode) { return writable_pages_.may_be_mapped(inode); });
  writer.save_component(kProtocolSection, init_responder_);
  writer.save_component(kRequestSection, requests_);
  writer.write_section(kTwinSection, [&] { writer.write(EmptyTwinTable()); });
  writer.save_component(kLostStoreSection, store_errors_);
  writer.save_component(kPageSection, page_invalidator_);
  writer.save_component(kNameSection, name_invalidator_);
  writer.save_component(kFileLockSection, file_locks_);
  writer.save_component(kDescriptorSection, open_files_);
  writer.save_component(kInflatedSizeSection, open_files_.get_size_inflater());
  writer.save_component(kProgramSection, open_files_.get_program_guard());
  writer.save_component(kNameExpirySection, metadata_cache_.get_name_revoker());
  writer.save_component(kLostLockSection, lost_locks_);
  if (operations_) {
    writer.save_component(kResolvedNameSection, operations_->get_resolved_names());
  }
  failed_appends_.save_state(writer);
  permissions_.save_state(writer);
  mapped_reads_.save_state(writer);
  if (reconciler_.has_suspects()) {
    writer.save_component(kSuspectSection, reconciler_);
  }
  return {};
}

Result<> KernelSession::restore_state(InodeTable table, StateReader& reader) {
  mode_ = Mode::kSuspended;
  scheduler_.set_paused(true);
  page_invalidator_.set_suspended(true);
  mount_worker_.set_suspended(true);
  table_ = std::move(table);
  table_.export_inodes(shared_state_.get_node_ids());
  metadata_cache_.inherit_replies();
  reader.restore_component(kProtocolSection, init_responder_);
  reader.restore_component(kRequestSection, requests_);
  for (PendingRequest& request : requests_) {
    reader.require(Operations::find_handler(request.header.opcode).execute != nullptr &&
                       request.header.nodeid < table_.get_id_limit(),
                   "a waiting request has an unknown opcode or inode");
    TRY(reader.get_status());
    submit_request(request);
  }
  reader.read_section(kTwinSection, [&] { reader.read<EmptyTwinTable>(); });
  reader.restore_component(kLostStoreSection, store_errors_);
  reader.restore_component(kPageSection, page_invalidator_);
  writable_pages_.inherit_pages(shared_state_.inodes_with_pages.list_inodes());
  mapped_reads_.restore_state(reader, shared_state_.inodes_with_pages);
  reader.restore_component(kNameSection, name_invalidator_);
  TRY(reader.restore_component(kFileLockSection, file_locks_));
  reader.restore_component(kDescriptorSection, open_files_);
  reader.restore_component(kInflatedSizeSection, open_files_.get_size_inflater());
  reader.restore_component(kProgramSection, open_files_.get_program_guard());
  reader.restore_component(kNameExpirySection, metadata_cache_.get_name_revoker());
  TRY(reader.restore_component(kLostLockSection, lost_locks_));
  reader.restore_component(kResolvedNameSection, inherited_names_);
  failed_appends_.restore_state(reader);
  permissions_.restore_state(reader);
  reader.restore_component(kSuspectSection, reconciler_);
  orphans_.add_nameless_inodes();
  return reader.get_status();
}

Task<> KernelSession::wait_until_resumed() {
  while (mode_ == Mode::kSuspended) {
    co_await resumed_.wait();
  }
}

}  // namespace rollfs
