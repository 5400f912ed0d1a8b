#include "node/incarnation.h"

#include <algorithm>

#include "base/log.h"
#include "fs/snapshot/snapshot_service.h"
#include "fs/space/reference_claims.h"
#include "fs/volume.h"
#include "membership/quarantine/redirecting_device.h"
#include "node/fenced_writes.h"
#include "node/superblock_refresh.h"
#include "node/view_log.h"
#include "rpc/protocol_version.h"
#include "runtime/combinators.h"
#include "wal/replay.h"

namespace rollfs {
namespace {

constexpr Duration kSecretPollInterval = 1s;

constexpr StateSection kInitiatorSection{"disk.initiator", SectionKind::kMandatory};
constexpr StateSection kListenerSection{"rpc.listener", SectionKind::kMandatory};
constexpr StateSection kMembershipSection{"membership", SectionKind::kMandatory};
constexpr StateSection kSessionSection{"rpc.sessions", SectionKind::kMandatory};
constexpr StateSection kFileLockSection{"file_locks", SectionKind::kMandatory};

}  // namespace

Incarnation::Incarnation(Dependencies dependencies)
    : dependencies_(std::move(dependencies)), disk_(std::move(dependencies_.disk.device)) {}

Incarnation::~Incarnation() {
  if (locks_) {
    locks_->stop();
  }
  // The preparation of a version change uses the layers that are destroyed before the membership.
  if (membership_) {
    membership_->stop_tasks();
  }
}

MembershipOptions Incarnation::make_membership_options() const {
  const NodeOptions& options = dependencies_.options;
  const Address address = messenger_->get_address();
  return {.node_name = options.mount.name.empty() ? address.host : options.mount.name,
          .address = address,
          .supported_versions = options.list_usable_versions(),
          .master_preference = options.mount.master,
          .failure_domain = options.mount.failure_domain,
          .previous_key = dependencies_.previous_key,
          .is_rejoining = dependencies_.is_rejoining,
          .ends_quarantine = options.mount.ends_quarantine && !dependencies_.is_rejoining};
}

BlockDevice& Incarnation::get_volume_disk() const { return membership_->get_volume_disk(); }

StallTracker::Activity Incarnation::get_activity() const {
  const EventLoop& loop = dependencies_.environment.loop;
  const View& view = *membership_->get_view();
  if (!view.recoveries.empty() || loop.get_time() >= get_lease_expiry() ||
      membership_->is_changing_version() || membership_->get_volume_disk().has_repeated_write() ||
      !messenger_->get_link_failures().empty()) {
    return StallTracker::Activity::kDisturbed;
  }
  return disk_.is_idle() && !pacer_.has_waiters() && !loop.has_ready_tasks()
             ? StallTracker::Activity::kIdle
             : StallTracker::Activity::kBusy;
}

void Incarnation::create_membership() {
  membership_.emplace(
      dependencies_.environment, pacer_, dependencies_.superblock, *messenger_,
      make_membership_options(),
      MembershipCallbacks{
          .recover_slot = std::bind_front(&Incarnation::recover_slot, this),
          .on_view = [this](const std::shared_ptr<const View>& view) { apply_view(view); },
          .on_fenced = [this](const Error& cause) { record_failure(cause); },
          .prepare_version_change = std::bind_front(&Incarnation::prepare_version_change, this),
          .report_stall = [this] { return stalls_->report_stall(); }});
}

// A node that has yet to finish its join may not know the groups that the log refers to.
Task<Result<>> Incarnation::recover_slot(SlotIndex slot) {
  CO_TRY(co_await refresh_superblock(disk_, dependencies_.superblock));
  std::vector<DiskRange> ranges = CO_TRY(co_await list_late_write_targets(
      {dependencies_.environment.loop, get_volume_disk(), dependencies_.superblock, slot}));
  co_await membership_->quarantine_ranges(std::move(ranges));
  co_return co_await replay_log(dependencies_.environment, get_volume_disk(),
                                dependencies_.superblock, slot);
}

Task<Result<>> Incarnation::prepare_version_change(ProtocolVersion target) {
  return filesystem_->prepare_version_change(target);
}

void Incarnation::apply_secrets() {
  const Superblock& superblock = dependencies_.superblock;
  messenger_->set_secrets(superblock.secret, superblock.rotation.other_secret);
}

// Only members are told of a rotation.
Task<> Incarnation::follow_secrets() {
  while (true) {
    apply_secrets();
    co_await sleep_for(dependencies_.environment.loop, kSecretPollInterval);
    std::ignore = co_await refresh_superblock(disk_, dependencies_.superblock);
  }
}

Task<Result<>> Incarnation::join() {
  const Address listen_address = dependencies_.options.mount.listen_address.value_or(
      Address{.host = dependencies_.disk.local_host});
  messenger_ = CO_TRY(Messenger::create(dependencies_.environment, dependencies_.superblock.secret,
                                        listen_address));
  create_membership();
  TaskScope scope(dependencies_.environment.loop);
  scope.spawn_inline(follow_secrets());
  Result<> admission = co_await membership_->join();
  scope.cancel_all();
  if (const auto limit = dependencies_.options.mount.max_protocol;
      limit && !admission && admission.error().code == EPROTONOSUPPORT) {
    co_return add_context(admission.error(), "with max_protocol=" + format_version(*limit));
  }
  CO_TRY(std::move(admission));
  // A growth or a repair may have begun while this node waited, and only members are told.
  CO_TRY(co_await refresh_superblock(disk_, dependencies_.superblock));
  apply_secrets();
  CO_TRY(co_await disk_features_->repair_superblock());
  if (!dependencies_.superblock.has_format_2 || dependencies_.superblock.is_converting) {
    CO_TRY(co_await begin_conversion());
  }
  CO_TRY(co_await protect_reused_log());
  if (dependencies_.options.restart || dependencies_.previous_key != 0) {
    filesystem_->start_grace_period();
  }
  co_return co_await start_filesystem();
}

Task<Result<>> Incarnation::protect_reused_log() {
  const std::shared_ptr<const View> view = membership_->get_view();
  std::vector<DiskRange> ranges = CO_TRY(
      co_await list_reused_log_targets({dependencies_.environment.loop, get_volume_disk(),
                                        dependencies_.superblock, membership_->get_node_id().slot},
                                       view->quarantine));
  co_await membership_->quarantine_ranges(std::move(ranges));
  co_return {};
}

Task<Result<>> Incarnation::start_filesystem() {
  if (is_snapshot()) {
    filesystem_->get_snapshots().tolerate_lost_table();
  }
  CHECK(dependencies_.superblock.has_format_2);
  CO_TRY(co_await filesystem_->start());
  flag_poller_.spawn(follow_unverified_flag());
  co_return {};
}

// The node that ends a scrub tells no other.
Task<> Incarnation::follow_unverified_flag() {
  constexpr Duration kPollInterval = 30s;
  while (dependencies_.superblock.has_unverified_data) {
    co_await sleep_for(dependencies_.environment.loop, kPollInterval);
    std::ignore = co_await disk_features_->refresh_flags();
  }
}

// Only convert_volume() and a snapshot mount, whose writes stay in memory, find format 1. A node
// that is admitted after the flag is durable reads it before it starts its filesystem.
Task<Result<>> Incarnation::begin_conversion() {
  const auto check_only_member = [this]() -> Result<> {
    const std::shared_ptr<const View> view = membership_->get_view();
    if (view->members.size() > 1 || !view->recoveries.empty()) {
      return make_error(EBUSY, "another node has mounted the volume; unmount it and try again");
    }
    return {};
  };
  CO_TRY(check_only_member());
  CO_TRY(co_await disk_features_->enable_format_2());
  co_return check_only_member();
}

void Incarnation::create_upper_layers() {
  const NodeId id = membership_->get_node_id();
  const auto handle_failure = [this](const Error& cause) { record_failure(cause); };
  LockManagerOptions lock_options = dependencies_.options.locks;
  lock_options.mirror_scope = dependencies_.options.mount.mirror;
  // The retained values take at most a tenth of the cache.
  lock_options.max_retained_value_count =
      std::min<size_t>(lock_options.max_retained_value_count,
                       dependencies_.options.mount.filesystem.cache_size / (2 * kKiB));
  lock_options.transient_types = {static_cast<uint8_t>(LockType::kBucket),
                                  static_cast<uint8_t>(LockType::kPendingNames)};
  lock_options.sparse_type = static_cast<uint8_t>(LockType::kName);
  lock_options.range_type = static_cast<uint8_t>(LockType::kRange);
  lock_options.range_member_types = {static_cast<uint8_t>(LockType::kOpen),
                                     static_cast<uint8_t>(LockType::kInode),
                                     static_cast<uint8_t>(LockType::kDirectoryName),
                                     static_cast<uint8_t>(LockType::kDirectoryIndex)};
  lock_options.handle_failure = handle_failure;
  reset_inspection_handler();
  locks_ = LockManager::create(dependencies_.environment, *messenger_, id, lock_options);
  stalls_.emplace(dependencies_.environment, *locks_, [this] { return get_activity(); });
  file_locks_ = FileLockManager::create(dependencies_.environment.loop, *messenger_, *locks_, id);
  disk_features_.emplace(get_volume_disk(), dependencies_.superblock, *locks_);
  filesystem_ = ClusterFilesystem::create_instance(
      {.environment = dependencies_.environment,
       .disk = get_volume_disk(),
       .pacer = pacer_,
       .superblock = dependencies_.superblock,
       .locks = *locks_,
       .transport = *messenger_,
       .kernel_cache = dependencies_.kernel_cache,
       .slot = id.slot,
       .handle_failure = handle_failure,
       .get_lease_expiry = [this] { return get_lease_expiry(); },
       .enable_unwritten_extents = [this] { return disk_features_->enable_unwritten_extents(); },
       .scratch_memory = dependencies_.options.scratch_memory,
       .enable_snapshot_table =
           [this] {
             return disk_features_->change_superblock(
                 [](Superblock& superblock) { superblock.has_snapshot_table = true; });
           },
       .enable_quota_limits =
           [this] { return is_snapshot() ? Result<>() : disk_features_->enable_quota_limits(); }},
      dependencies_.options.mount.filesystem);
  rotation_.emplace(SecretRotation::Dependencies{dependencies_.environment,
                                                 dependencies_.superblock, *messenger_,
                                                 *membership_, *disk_features_});
  growth_.emplace(VolumeGrowth::Dependencies{dependencies_.environment.loop, get_volume_disk(),
                                             dependencies_.superblock, *messenger_, *membership_,
                                             *locks_});
}

void Incarnation::reset_inspection_handler() {
  messenger_->set_inspection_handler([this](Bytes request) -> Task<Result<Bytes>> {
    if (is_claim_message(request)) {
      return filesystem_->receive_claim(request);
    }
    if (SecretRotation::is_query(request)) {
      return rotation_->answer_query();
    }
    if (!dependencies_.inspection_handler) {
      return make_error(EAGAIN, "the node serves no calls yet");
    }
    return dependencies_.inspection_handler(std::move(request));
  });
}

// The lock manager exists from the admitting view on, which may already make it a master.
void Incarnation::apply_view(const std::shared_ptr<const View>& view) {
  if (!is_admitted()) {
    create_upper_layers();
  }
  if (const auto previous_view = std::exchange(logged_view_, view)) {
    for (const std::string& message : describe_view_changes(*previous_view, *view)) {
      log_info("view {}: {}", view->epoch, message);
    }
  }
  locks_->apply_view(view);
  file_locks_->apply_view(view);
  disk_features_->apply_view(*view);
  if (!is_filesystem_stopped_) {
    filesystem_->apply_view(view);
  }
}

Task<Result<>> Incarnation::leave() {
  flag_poller_.cancel_all();
  growth_.reset();
  rotation_->cancel_rotation();
  co_await disk_.drain_cancelled_commands();  // Its writes must not outlast its lock.
  file_locks_->release_all();
  CO_TRY(co_await filesystem_->stop());
  is_filesystem_stopped_ = true;
  co_return co_await membership_->leave();
}

Task<Result<>> Incarnation::prepare_handover() {
  co_await locks_->shrink_state(
      [this](LockName name) { return filesystem_->is_lock_disposable(name); });
  co_return co_await filesystem_->flush_data();
}

Task<Result<>> Incarnation::suspend() {
  CO_TRY(co_await filesystem_->flush_all());
  co_await disk_.suspend();
  co_return {};
}

Result<> Incarnation::save_state(StateWriter& writer) const {
  if (failure_) {
    return Failure(*failure_);
  }
  if (filesystem_->has_cached_writes()) {
    return make_error(EBUSY, "files have changed since the suspension");
  }
  if (filesystem_->has_pending_names()) {
    return make_error(EBUSY, "the names of a failed node were adopted since the suspension");
  }
  if (filesystem_->is_serving_writes()) {
    return make_error(EBUSY, "the node has accepted forwarded writes since the suspension");
  }
  if (membership_->get_volume_disk().has_repeated_write()) {
    return make_error(EBUSY, "a write has been repeated since the suspension");
  }
  writer.write_section(kInitiatorSection, [&] { disk_.save_initiator(writer); });
  writer.write_section(kListenerSection, [&] { messenger_->save_listener(writer); });
  writer.save_component(kMembershipSection, *membership_);
  writer.write_section(kSessionSection, [&] { messenger_->save_sessions(writer); });
  locks_->save_state(writer);
  writer.save_component(kFileLockSection, *file_locks_);
  filesystem_->save_state(writer);
  stalls_->save_state(writer);
  return {};
}

Result<> Incarnation::restore_state(StateReader& reader, ConnectionsByAddress connections) {
  reader.read_section(kInitiatorSection, [&] { disk_.restore_initiator(reader); });
  TRY(reader.read_section(kListenerSection, [&]() -> Result<> {
    messenger_ = TRY(Messenger::restore_listener(dependencies_.environment,
                                                 dependencies_.superblock.secret, reader));
    return {};
  }));
  apply_secrets();
  create_membership();
  TRY(reader.restore_component(kMembershipSection, *membership_));
  reader.read_section(kSessionSection,
                      [&] { messenger_->restore_sessions(reader, std::move(connections)); });
  create_upper_layers();
  const std::shared_ptr<const View> view = membership_->get_view();
  logged_view_ = view;
  locks_->restore_state(view, reader);
  file_locks_->apply_view(view);
  reader.restore_component(kFileLockSection, *file_locks_);
  file_locks_->set_queries_paused(true);  // The frontend cannot read the queued closes yet.
  disk_features_->apply_view(*view);
  filesystem_->apply_view(view);
  filesystem_->restore_state(reader);
  stalls_->restore_state(reader);
  return reader.get_status();
}

// The background work of the predecessor ended at an arbitrary point, as in a crash. So its log is
// replayed as after a crash, and as then, none of its locks is released before.
Task<Result<>> Incarnation::continue_restored() {
  membership_->resume();
  CO_TRY(co_await replay_log(dependencies_.environment, get_volume_disk(), dependencies_.superblock,
                             membership_->get_node_id().slot, LogScan::kTailWindow));
  locks_->resume_client();
  co_return co_await start_filesystem();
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
  scope.spawn(store_result(std::move(task), result, finished_));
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
  const Superblock& superblock = dependencies_.superblock;
  status.disk_format = superblock.get_format();
  status.has_unverified_data = superblock.has_unverified_data;
  status.remaining_lease = std::max(get_lease_expiry(), now) - now;
  status.locks = locks_->get_statistics();
  status.locks.messages_sent += file_locks_->get_message_count();
  status.filesystem = filesystem_->get_statistics();
}

}  // namespace rollfs
