// The part of StoreErrors that tells other nodes of a loss, and learns what they did to the file.
#include <random>

#include "base/log.h"
#include "fs/volume.h"
#include "fuse/data/store_errors.h"
#include "runtime/combinators.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentCallCount = 64;

}  // namespace

void StoreErrors::detach_filesystem() {
  filesystem_calls_.cancel_all();
  filesystem_ = nullptr;
  const TimePoint now = loop_.get_time();
  failure_time_ = to_timestamp(loop_.get_wall_time() - (now - std::min(now, lease_expiry_)));
  for (auto& [id, time] : unshared_losses_) {
    time = time.value_or(failure_time_);
  }
}

void StoreErrors::initialize_tag(uint32_t& tag, uint64_t key) {
  while (tag == 0) {
    tag = std::random_device()();
    table_.get_record().set_entry(EntryKind::kMountTag, 0, key, tag);
  }
}

uint32_t StoreErrors::get_deferral_tag() {
  initialize_tag(deferral_tag_, kDeferralTagKey);
  return deferral_tag_;
}

// A shared loss has replaced its intent, so the inode has a later one.
std::optional<IntentKind> StoreErrors::find_obsolete_intent(InodeId id, uint32_t tag) const {
  if (tag == 0 || (tag != deferral_tag_ && tag != mount_tag_) || has_unshared_loss(id)) {
    return std::nullopt;
  }
  return tag == deferral_tag_ ? IntentKind::kDeferral : IntentKind::kMapping;
}

Task<Result<>> StoreErrors::record_write_intent(InodeId id, FileRange range) {
  initialize_tag(mount_tag_, kMappingTagKey);
  signaler_.clear_signal(id.number);
  if (pending_withdrawals_.contains(id)) {  // Else the old intent would count as a loss.
    CO_TRY(co_await run_withdrawal(id));
  }
  co_return co_await filesystem_->record_write_intent(id, mount_tag_, range.begin,
                                                      range.end - range.begin);
}

void StoreErrors::withdraw_write_intent(InodeId id) {
  if (mount_tag_ != 0 && pending_withdrawals_.insert(id).second && filesystem_ != nullptr) {
    start_call(run_withdrawal(id));
  }
}

void StoreErrors::abandon_pages(InodeId id) {
  if (filesystem_ != nullptr) {
    log_warning("the abort of the mount may have lost stores to inode {}", id.number);
    start_call(filesystem_->abandon_pages(id, /*is_loss=*/true));
  }
}

Task<Result<>> StoreErrors::run_withdrawal(InodeId id) {
  if (!has_unshared_loss(id)) {
    std::ignore = co_await filesystem_->withdraw_write_intent(id, mount_tag_);
  }
  pending_withdrawals_.erase(id);
  co_return {};
}

void StoreErrors::start_sharing(InodeId id, std::optional<Timestamp> failure_time) {
  shared_losses_.erase(id);
  publish_unreported_loss(id);
  if (unshared_losses_.emplace(id, failure_time).second && filesystem_ != nullptr) {
    start_call(share_loss(id, failure_time));
  }
}

Task<> StoreErrors::share_losses() {
  std::vector<Task<Result<>>> calls;
  calls.reserve(unshared_losses_.size() + pending_withdrawals_.size());
  for (const auto& [id, overrides_report] : unnoticed_losses_) {
    calls.push_back(block_reads(id));
  }
  for (const auto& [id, time] : unshared_losses_) {
    if (!unnoticed_losses_.contains(id)) {
      calls.push_back(share_loss(id, time));
    }
  }
  for (const InodeId id : pending_withdrawals_) {
    calls.push_back(run_withdrawal(id));
  }
  filesystem_calls_.spawn_inline(run_calls(std::move(calls)));
  co_await filesystem_calls_.join();
}

Task<> StoreErrors::clear_obsolete_losses() {
  if (filesystem_ == nullptr) {
    co_return;
  }
  std::vector<Task<Result<>>> calls;
  calls.reserve(unreported_losses_.size());
  for (const auto& [id, loss] : unreported_losses_) {
    calls.push_back(clear_obsolete_loss(id));
  }
  filesystem_calls_.spawn_inline(run_calls(std::move(calls)));
  co_await filesystem_calls_.join();
}

Task<> StoreErrors::run_calls(std::vector<Task<Result<>>> calls) {
  std::ignore = co_await run_all(loop_, std::move(calls), kMaxConcurrentCallCount);
}

void StoreErrors::start_call(Task<Result<>> call) {
  filesystem_calls_.spawn_inline(then(std::move(call), [](const Result<>&) { return Task<>(); }));
}

Task<Result<>> StoreErrors::share_loss(InodeId id, std::optional<Timestamp> failure_time) {
  const Result<> result = co_await filesystem_->record_data_loss(id, failure_time);
  if (!result && result.error().code != ESTALE) {
    log_warning("cannot record the loss of data in inode {}: {}", id.number,
                result.error().to_string());
  } else if (unshared_losses_.erase(id) > 0 && result) {
    shared_losses_.insert(id);
    publish_unreported_loss(id);
  }
  co_return {};
}

Task<Result<>> StoreErrors::clear_obsolete_loss(InodeId id) {
  if (unreported_losses_.contains(id)) {
    const Result<LostFileState> state = co_await filesystem_->inspect_lost_file(id);
    const bool is_open = table_.get_inode(table_.find_inode(id)).open_count > 0;
    const bool has_ended = state == LostFileState::kTruncated || state == LostFileState::kReported;
    if ((state == LostFileState::kRemoved && !is_open) ||
        (has_ended && shared_losses_.contains(id))) {
      clear_unreported_loss(id, table_.find_inode(id));
    }
  }
  co_return {};
}

Task<Result<>> StoreErrors::prepare_report(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const InodeId id = table_.get_inode(inode).id;
  CO_TRY(co_await clear_obsolete_loss(id));
  if (!check_publication(id)) {
    reports_.begin_late_report(request);
  }
  co_return co_await acknowledge_loss(inode);
}

Task<Result<>> StoreErrors::acknowledge_loss(KernelInodeId inode) {
  const KernelInode& state = table_.get_inode(inode);
  if (!state.has_reference || check_publication(state.id)) {
    return Result<>();
  }
  return filesystem_->acknowledge_data_loss(state.id);
}

}  // namespace rollfs
