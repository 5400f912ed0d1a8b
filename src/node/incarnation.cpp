#include "node/incarnation.h"

#include <algorithm>

#include "rpc/protocol_version.h"
#include "runtime/combinators.h"
#include "wal/replay.h"

namespace rollfs {

Incarnation::Incarnation(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

Incarnation::~Incarnation() {
  if (locks_) {
    locks_->stop();
  }
}

MembershipOptions Incarnation::make_membership_options() const {
  const NodeOptions& options = dependencies_.options;
  std::vector<ProtocolVersion> versions =
      options.supported_versions.empty() ? get_supported_versions() : options.supported_versions;
  if (const auto limit = options.mount.max_protocol) {
    std::erase_if(versions, [&](ProtocolVersion version) { return version > *limit; });
  }
  const Address address = messenger_->get_address();
  return {.node_name = options.mount.name.empty() ? address.host : options.mount.name,
          .address = address,
          .supported_versions = std::move(versions),
          .master_preference = options.mount.master,
          .previous_key = dependencies_.previous_key};
}

Task<Result<>> Incarnation::join() {
  const Address listen_address = dependencies_.options.mount.listen_address.value_or(
      Address{.host = dependencies_.disk.local_host});
  messenger_ = CO_TRY(Messenger::create(dependencies_.environment, dependencies_.superblock.secret,
                                        listen_address));
  membership_.emplace(
      dependencies_.environment, *dependencies_.disk.device, dependencies_.superblock, *messenger_,
      make_membership_options(),
      MembershipCallbacks{
          .recover_slot =
              [this](SlotIndex slot) {
                return replay_log(dependencies_.environment, *dependencies_.disk.device,
                                  dependencies_.superblock, slot);
              },
          .on_view = [this](const std::shared_ptr<const View>& view) { apply_view(view); },
          .on_fenced = [this](const Error& cause) { record_failure(cause); }});
  Result<> admission = co_await membership_->join();
  if (const auto limit = dependencies_.options.mount.max_protocol;
      limit && !admission && admission.error().code == EPROTONOSUPPORT) {
    co_return add_context(admission.error(), "with max_protocol=" + format_version(*limit));
  }
  CO_TRY(std::move(admission));
  co_return co_await filesystem_->start();
}

// The lock manager exists from the admitting view on, which may already make it a master.
void Incarnation::apply_view(const std::shared_ptr<const View>& view) {
  if (!is_admitted()) {
    const NodeId id = membership_->get_node_id();
    const auto handle_failure = [this](const Error& cause) { record_failure(cause); };
    LockManagerOptions lock_options = dependencies_.options.locks;
    lock_options.mirror_scope = dependencies_.options.mount.mirror;
    lock_options.handle_failure = handle_failure;
    locks_ = LockManager::create(dependencies_.environment, *messenger_, id, lock_options);
    file_locks_ = FileLockManager::create(dependencies_.environment.loop, *messenger_, *locks_, id);
    filesystem_ = ClusterFilesystem::create_instance({.environment = dependencies_.environment,
                                                      .disk = *dependencies_.disk.device,
                                                      .superblock = dependencies_.superblock,
                                                      .locks = *locks_,
                                                      .kernel_cache = dependencies_.kernel_cache,
                                                      .slot = id.slot,
                                                      .handle_failure = handle_failure},
                                                     dependencies_.options.mount.filesystem);
  }
  locks_->apply_view(view);
  file_locks_->apply_view(view);
  if (!is_filesystem_stopped_) {
    filesystem_->apply_view(view);
  }
}

Task<Result<>> Incarnation::leave() {
  file_locks_->release_all();
  CO_TRY(co_await filesystem_->stop());
  is_filesystem_stopped_ = true;
  co_return co_await membership_->leave();
}

void Incarnation::record_failure(const Error& cause) {
  if (!failure_) {
    failure_ = cause;
    finished_.notify_all();
  }
}

Task<Result<>> Incarnation::run_until_failure(Task<Result<>> task) {
  std::optional<Result<>> result;
  TaskScope scope(dependencies_.environment.loop);
  scope.spawn(detail::store_result(std::move(task), result, finished_));
  while (!result && !failure_) {
    co_await finished_.wait();
  }
  co_return result ? std::move(*result) : Failure(*failure_);
}

TimePoint Incarnation::get_lease_expiry() const {
  return is_admitted() && !failure_ ? membership_->get_lease_expiry() : TimePoint();
}

void Incarnation::fill_status(NodeStatus& status) const {
  const TimePoint now = dependencies_.environment.loop.get_time();
  status.id = membership_->get_node_id();
  status.view = membership_->get_view();
  status.is_coordinator = status.view->coordinator == *status.id;
  status.is_changing_version = membership_->is_changing_version();
  status.remaining_lease = std::max(get_lease_expiry(), now) - now;
  status.locks = locks_->get_statistics();
  status.locks.messages_sent += file_locks_->get_message_count();
  status.filesystem = filesystem_->get_statistics();
}

}  // namespace rollfs
