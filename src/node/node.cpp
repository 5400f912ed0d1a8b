#include "node/node.h"

#include <algorithm>
#include <list>

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/damage/scrubber.h"
#include "fs/space/grace_period.h"
#include "membership/read_superblock.h"
#include "membership/replay_runner.h"
#include "membership/version_policy.h"
#include "membership/view_store.h"
#include "node/admin/disk_copy.h"
#include "node/admin/format_conversion.h"
#include "node/handover_format.h"
#include "node/incarnation.h"
#include "node/lease_monitor.h"
#include "node/restored_disk.h"
#include "node/superblock_refresh.h"
#include "rpc/protocol_version.h"
#include "runtime/combinators.h"
#include "runtime/host_resolver.h"

namespace rollfs {
namespace {

constexpr Duration kMinRejoinDelay = 100ms;
constexpr Duration kMaxRejoinDelay = 10s;
// An incarnation that serves for this long resets the backoff.
constexpr Duration kStableDuration = 60s;
// Nodes that start at the same time can fence each other before one of them coordinates.
constexpr int kMaxFencedStartCount = 5;
constexpr Duration kSuperblockTimeout = 60s;
constexpr Duration kStopTimeout = 60s;
constexpr Duration kVersionChangeWaitTimeout = 5s;
constexpr Duration kVersionChangePollInterval = 20ms;

std::vector<Address> list_master_addresses(const View& view) {
  std::vector<Address> addresses;
  for (const Member& member : view.members) {
    if (std::ranges::find(view.shards, member.id.slot, &ShardAssignment::master) !=
        view.shards.end()) {
      addresses.push_back({member.host, member.port});
    }
  }
  return addresses;
}

class RejoiningNode final : public Node {
 public:
  RejoiningNode(Environment environment, NodeOptions options, MountFrontend& frontend)
      : environment_(environment),
        options_(std::move(options)),
        frontend_(frontend),
        peer_network_(create_impaired_network(environment, 2 * options_.mount.network_delay)),
        tasks_(environment.loop) {
    if (options_.mount.is_snapshot) {
      options_.open_disk =
          make_snapshot_opener(environment, options_.open_disk, snapshot_identity_);
      // The address may be copied from the production mount of this host.
      options_.mount.listen_address = configured_listen_address_ = std::nullopt;
      options_.reference_protection = nullptr;
    }
    if (options_.restart) {
      has_served_ = true;
      volume_id_ = options_.restart->volume_id;
      snapshot_identity_ = options_.restart->snapshot_identity;
      rejoin_count_ = options_.restart->rejoin_count;
      last_error_ = Error{ECONNABORTED, "the daemon crashed"};
      publish_protection(0, TimePoint::max());
    }
  }

  ~RejoiningNode() override { abort_node(); }

  Task<Result<>> start() override {
    CHECK(state_ == NodeState::kStopped);
    set_state(NodeState::kJoining);
    tasks_.spawn(run_incarnations());
    while (is_restored_ || (!has_served_ && state_ != NodeState::kStopped)) {
      co_await state_changed_.wait();
    }
    if (!has_served_) {
      co_return Failure(last_error_.value_or(Error{.code = ECANCELED}));
    }
    co_return {};
  }

  Task<Result<>> stop() override {
    CHECK(state_ != NodeState::kLeaving);
    publish_protection(0, TimePoint::min());
    options_.reference_protection = nullptr;
    const ScopeExit finish([this] { abort_node(); });
    const TimePoint deadline = get_time() + kStopTimeout;
    while (state_ == NodeState::kJoining && incarnation_ && incarnation_->is_admitted()) {
      if (!co_await state_changed_.wait_until(deadline)) {
        co_return make_error(ETIMEDOUT, "cannot leave cleanly: the node is still joining");
      }
    }
    if (state_ != NodeState::kServing) {
      co_return {};  // The node is not a member, so it has nothing to write and nothing to leave.
    }
    tasks_.cancel_all();
    std::ranges::for_each(incarnation_scopes_, &TaskScope::cancel_all);
    resume();
    detach_frontend({});
    set_state(NodeState::kLeaving);
    const Result<> result = co_await run_with_timeout(
        environment_.loop, kStopTimeout, incarnation_->run_until_failure(incarnation_->leave()));
    if (!result) {
      count_probe("node.unclean_stop");
      co_return add_context(result.error(), "cannot leave cleanly");
    }
    co_return {};
  }

  Task<Result<>> submit_cluster_request(ClusterRequest request) override {
    CO_TRY(co_await check_is_writable());
    co_return co_await incarnation_->get_membership().submit_request(std::move(request));
  }

  Task<Result<GrowthResult>> grow_volume() override {
    CO_TRY(co_await check_is_writable());
    co_return co_await incarnation_->get_growth().grow_volume();
  }

  Task<Result<>> advance_acls(AclStage stage) override {
    CO_TRY(co_await check_is_writable());
    co_return co_await run_in_incarnation(incarnation_->get_disk_features().advance_acls(stage));
  }

  Task<Result<>> refresh_disk_features() override {
    CO_TRY(co_await check_is_serving());
    co_return co_await run_in_incarnation(refresh_and_check_flags());
  }

  Task<Result<>> flush_data() override {
    if (Incarnation* incarnation = find_incarnation();
        incarnation != nullptr && incarnation->get_filesystem().has_flushed_for_stop()) {
      co_return {};
    }
    CO_TRY(co_await check_is_serving());
    co_return co_await run_in_incarnation(incarnation_->get_filesystem().flush_data());
  }

  Task<Result<>> run_with_filesystem(
      std::function<Task<Result<>>(ClusterFilesystem&)> start_task) override {
    CO_TRY(co_await check_is_serving());
    co_return co_await run_in_incarnation(start_task(incarnation_->get_filesystem()));
  }

  void set_filesystem_options(const FilesystemOptions& options) override {
    options_.mount.filesystem = options;
    if (Incarnation* incarnation = find_incarnation()) {
      incarnation->get_filesystem().set_options(options);
    }
  }

  Task<Result<SavedState>> describe_handover() override {
    if (options_.mount.is_snapshot) {
      co_return make_error(EOPNOTSUPP, "a snapshot has no live upgrade; mount it again instead");
    }
    // The rollback command returns as soon as its own node has drained, which can precede this one.
    const TimePoint deadline = get_time() + kVersionChangeWaitTimeout;
    while (state_ == NodeState::kServing && !check_handover_allowed() && get_time() < deadline) {
      co_await sleep_for(environment_.loop, kVersionChangePollInterval);
    }
    CO_TRY(check_handover_allowed());
    StateWriter writer(kBaseHandoverFormat);
    writer.write(*volume_id_, incarnation_->get_membership().get_view()->active_version);
    co_return writer.take_state();
  }

  Task<Result<>> prepare_handover() override {
    CO_TRY(check_handover_allowed());
    co_return co_await run_in_incarnation(incarnation_->prepare_handover());
  }

  Task<Result<>> suspend() override {
    CO_TRY(check_handover_allowed());
    const ScopeExit undo([this] {
      if (!is_suspended_) {
        resume();
      }
    });
    CO_TRY(co_await run_in_incarnation(incarnation_->suspend()));
    CO_TRY(check_handover_allowed());
    is_suspended_ = true;
    co_return {};
  }

  Result<> save_state(StateWriter& writer) override {
    TRY(check_handover_allowed());
    if (!is_suspended_) {
      return make_error(EBUSY, "the node has rejoined since its suspension");
    }
    writer.write(encode_superblock(incarnation_->get_superblock()), rejoin_count_,
                 get_status().locks.messages_sent, peer_network_->get_filter());
    return incarnation_->save_state(writer);
  }

  void resume() override {
    is_suspended_ = false;
    if (incarnation_) {
      incarnation_->resume_disk();
    }
  }

  Task<Result<>> check_handover(SavedState description) override {
    StateReader reader(kBaseHandoverFormat, std::move(description));
    volume_id_ = reader.read<VolumeId>();
    const auto active_version = reader.read<ProtocolVersion>();
    CO_TRY(reader.check_complete());
    CO_TRY(check_version_support(active_version, options_.list_usable_versions()));
    checked_disk_ = CO_TRY(co_await options_.open_disk());
    const Superblock superblock = CO_TRY(co_await read_own_superblock(*checked_disk_.device));
    CO_TRY(check_disk_format(superblock,
                             "first run `rollfs upgrade finalize MOUNTPOINT --format 2` under "
                             "release 1.3.1, and wait until it ends"));
    prepared_connections_.emplace(get_peer_environment(), superblock.secret);
    // The read fails if the coordinator overwrites the view. The handover is safe without it.
    if (const auto view =
            co_await ViewStore(*checked_disk_.device, superblock).read_newest_view()) {
      CO_TRY(check_member_releases(**view));
      co_await prepared_connections_->connect_to_peers(list_master_addresses(**view));
    }
    co_return {};
  }

  Result<> restore_state(StateReader& reader) override {
    CHECK(state_ == NodeState::kStopped && checked_disk_.device != nullptr);
    const auto encoded_superblock = reader.read<Bytes>();
    reader.read_into(rejoin_count_, earlier_lock_message_count_);
    set_peer_filter(reader.read<TrafficFilter>());
    TRY(reader.get_status());
    Superblock superblock = TRY(decode_superblock(encoded_superblock));
    // The predecessor may have yet to read the end of the conversion, which check_handover() has.
    superblock.is_converting = false;
    TRY(check_disk_format(superblock, "try again"));
    create_incarnation(std::move(checked_disk_), superblock);
    if (Result<> result =
            incarnation_->restore_state(reader, prepared_connections_->take_connections());
        !result) {
      incarnation_.reset();
      return result;
    }
    is_restored_ = has_served_ = is_frontend_attached_ = true;
    return {};
  }

  [[nodiscard]] NodeStatus get_status() const override {
    NodeStatus status{.name = options_.mount.name,
                      .state = state_,
                      .volume_id = volume_id_,
                      .rejoin_count = rejoin_count_,
                      .last_error = last_error_ ? last_error_->to_string() : ""};
    if (incarnation_ && incarnation_->is_admitted()) {
      incarnation_->fill_status(status);
    }
    status.locks.messages_sent += earlier_lock_message_count_;
    return status;
  }

  [[nodiscard]] SnapshotIdentity get_snapshot_identity() const override {
    return snapshot_identity_;
  }

  Incarnation* find_incarnation() override {
    return incarnation_ && incarnation_->is_admitted() ? &*incarnation_ : nullptr;
  }

  void set_inspection_handler(Messenger::CallHandler handler) override {
    inspection_handler_ = std::move(handler);
    if (Incarnation* incarnation = find_incarnation()) {
      incarnation->reset_inspection_handler();
    }
  }

  void set_admission_handler(std::function<Task<>()> handler) override {
    admission_handler_ = std::move(handler);
  }

  void set_peer_filter(TrafficFilter filter) override {
    peer_network_->set_filter(std::move(filter));
  }

  [[nodiscard]] TimePoint get_lease_expiry() const override {
    return incarnation_ ? incarnation_->get_lease_expiry() : TimePoint();
  }

  Task<> wait_for_lease_renewal() override { co_await lease_extended_.wait(); }

  [[nodiscard]] bool is_waiting_for_disk() override {
    return state_ == NodeState::kServing && get_time() >= get_lease_expiry() &&
           is_disk_outage_likely(*incarnation_, get_time());
  }

  [[nodiscard]] bool has_unreachable_node() override {
    return state_ == NodeState::kServing &&
           (incarnation_->get_membership().get_view()->has_unreachable_node() ||
            !incarnation_->get_messenger().get_link_failures().empty());  // As to the coordinator.
  }

  [[nodiscard]] bool has_damaged_log() override {
    return state_ == NodeState::kServing && incarnation_->has_damaged_log();
  }

 private:
  // A live upgrade is no absence, so it waits for the end of one.
  Task<Result<>> check_is_serving() {
    while (is_restored_) {
      co_await state_changed_.wait();
    }
    if (state_ != NodeState::kServing) {
      co_return make_error(EAGAIN, "node '{}' is joining or leaving", options_.mount.name);
    }
    co_return {};
  }

  Task<Result<>> check_is_writable() {
    if (options_.mount.is_snapshot) {
      return make_error(EROFS, "a snapshot mount cannot change its disk; use the original volume");
    }
    return check_is_serving();
  }

  Result<> check_acl_support(const Superblock& superblock) const {
    if (superblock.has_acls && !frontend_.can_enforce_acls()) {
      return make_error(EPERM, "ACLs were enabled while this node was absent; mount it again");
    }
    return {};
  }

  Task<Result<>> refresh_and_check_flags() {
    CO_TRY(co_await incarnation_->get_disk_features().refresh_flags());
    if (const Result<> result = check_acl_support(incarnation_->get_superblock()); !result) {
      incarnation_->record_failure(result.error());
    }
    co_return {};
  }

  // `rollfs enable-acls` misses a node that joins between its check of the members and its write.
  // The guard is empty if the kernel enforces ACLs, or will from the INIT of a new mount.
  Task<Result<LockGuard>> block_unsupported_acls() {
    if (frontend_.can_enforce_acls() && incarnation_->get_superblock().may_have_acls()) {
      co_return LockGuard();
    }
    LockGuard guard = CO_TRY(co_await incarnation_->get_disk_features().block_acls());
    const Superblock& superblock = incarnation_->get_superblock();
    CO_TRY(check_acl_support(superblock));
    co_return frontend_.can_enforce_acls() && superblock.may_have_acls() ? LockGuard()
                                                                         : std::move(guard);
  }

  Task<> run_incarnations() {
    if (options_.restart) {
      co_await sleep_until(options_.restart->join_time);
    }
    Duration delay = kMinRejoinDelay;
    for (int attempt = 1;; ++attempt) {
      const Result<> result = co_await run_incarnation();
      const bool was_stable =
          state_ == NodeState::kServing && get_time() - serving_since_ >= kStableDuration;
      last_error_ = result.error();
      if (find_incarnation() != nullptr) {
        publish_protection(0, get_time() + GracePeriod::kDuration);
      }
      end_incarnation();
      if (!has_served_ && (last_error_->code != kErrorFenced || attempt == kMaxFencedStartCount)) {
        set_state(NodeState::kStopped);
        co_return;
      }
      set_state(NodeState::kJoining);
      delay = was_stable ? kMinRejoinDelay : delay;
      log_warning("node '{}' joins again in about {} ms: {}", options_.mount.name, delay / 1ms,
                  last_error_->to_string());
      const Duration jitter(environment_.random.generate_below(delay.count()));
      co_await sleep_for(environment_.loop, (delay / 2) + jitter);
      delay = std::min(2 * delay, kMaxRejoinDelay);
    }
  }

  // Returns only with an error.
  Task<Result<>> run_incarnation() {
    if (!is_restored_) {
      CO_TRY(co_await resolve_listen_host());
      DiskSession disk = CO_TRY(co_await options_.open_disk());
      const Superblock superblock = CO_TRY(co_await read_own_superblock(*disk.device));
      if (last_error_ && last_error_->code == kErrorRestored) {
        co_return co_await stop_restored_volume(environment_, *disk.device, superblock);
      }
      if (!options_.mount.is_snapshot) {
        CO_TRY(check_disk_format(
            superblock, "unmount it on every node, and run `rollfs upgrade convert DISK`"));
      }
      CO_TRY(check_acl_support(superblock));
      if (!has_served_ && !options_.mount.adopts_device) {
        CO_TRY(co_await run_with_timeout(environment_.loop, kSuperblockTimeout,
                                         refuse_copy(environment_, *disk.device, superblock)));
      }
      create_incarnation(std::move(disk), superblock);
    }
    co_return co_await incarnation_->run_until_failure(serve_frontend());
  }

  // Makes the host numeric, since listening on a name would block the event loop.
  Task<Result<>> resolve_listen_host() {
    if (!configured_listen_address_ || environment_.reactor == nullptr) {
      co_return {};
    }
    HostResolver resolver(*environment_.reactor);
    const auto hosts = co_await resolver.resolve_host(configured_listen_address_->host);
    std::string& host = options_.mount.listen_address->host;
    if (hosts) {
      host = hosts->front();
    } else if (!is_numeric_host(host)) {  // Otherwise the previous address serves.
      co_return Failure(hosts.error());
    }
    co_return {};
  }

  Task<Result<Superblock>> read_own_superblock(BlockDevice& disk) {
    const Superblock superblock = CO_TRY(
        co_await run_with_timeout(environment_.loop, kSuperblockTimeout, read_superblock(disk)));
    if (Result<> result = check_volume_id(superblock, volume_id_.value_or(superblock.volume_id));
        !result) {
      count_probe("node.volume_replaced");
      co_return Failure(result.error());
    }
    volume_id_ = superblock.volume_id;
    co_return superblock;
  }

  void create_incarnation(DiskSession disk, const Superblock& superblock) {
    incarnation_.emplace(Incarnation::Dependencies{.environment = get_peer_environment(),
                                                   .options = options_,
                                                   .kernel_cache = frontend_,
                                                   .inspection_handler = inspection_handler_,
                                                   .disk = std::move(disk),
                                                   .superblock = superblock,
                                                   .previous_key = previous_key_,
                                                   .is_rejoining = has_served_});
  }

  Task<Result<>> serve_frontend() {
    LockGuard acl_guard;
    TaskScope scope(environment_.loop);
    if (is_restored_) {
      // A suspended frontend times no request out, but a detached one does.
      scope.spawn(fail_when_isolated(environment_.loop, *incarnation_));
      CO_TRY(co_await incarnation_->continue_restored());
      acl_guard = CO_TRY(co_await block_unsupported_acls());
      scope.cancel_all();
      count_probe("node.handover_completed");
      frontend_.resume_filesystem(incarnation_->get_filesystem());
      start_serving();
    } else {
      CO_TRY(co_await incarnation_->join());
      acl_guard = CO_TRY(co_await block_unsupported_acls());
      scope.spawn(attach_frontend());
    }
    scope.spawn_inline(record_device_identity());
    co_return co_await monitor_lease(environment_.loop, *incarnation_, lease_extended_);
  }

  // Other hosts may know the device by another identity, which must not cost each join a write.
  Task<> record_device_identity() {
    if (!get_status().is_coordinator) {
      co_return;
    }
    if (const Result<> result = co_await incarnation_->get_disk_features().record_device_identity();
        !result) {
      log_warning("cannot record the identity of the device: {}", result.error().to_string());
    }
  }

  Task<> attach_frontend() {
    publish_protection(0, TimePoint::max());
    if (admission_handler_) {
      co_await admission_handler_();
    }
    is_frontend_attached_ = true;
    co_await frontend_.attach_filesystem(incarnation_->get_filesystem());
    if (has_served_) {
      count_probe("node.rejoined");
      log_info("node '{}' has rejoined", options_.mount.name);
      ++rejoin_count_;
      if (options_.record_rejoin_count) {
        options_.record_rejoin_count(rejoin_count_);
      }
    }
    start_serving();
  }

  void enable_scrubber() {
    Scrubber& scrubber = incarnation_->get_filesystem().get_scrubber();
    DiskFeatures* const features = &incarnation_->get_disk_features();
    const auto clear_flag = [](Superblock& superblock) { superblock.has_unverified_data = false; };
    scrubber.set_superblock_hooks(
        {std::bind_front(&DiskFeatures::repair_superblock, features),
         std::bind_front(&DiskFeatures::change_superblock, features, clear_flag)});
    if (!options_.mount.is_snapshot) {
      scrubber.enable_resumption(/*is_successor=*/is_restored_);
    }
  }

  void start_serving() {
    enable_scrubber();
    publish_protection(incarnation_->get_membership().get_reservation_key(), TimePoint::max());
    frontend_.attach_file_locks(incarnation_->get_file_locks());
    incarnation_->get_file_locks().set_queries_paused(false);
    is_restored_ = false;
    has_served_ = true;
    serving_since_ = get_time();
    set_state(NodeState::kServing);
  }

  void publish_protection(ReservationKey key, TimePoint claim_deadline) const {
    if (ReferenceProtection* const protection = options_.reference_protection) {
      protection->claim_deadline = claim_deadline;
      protection->reservation_key = key;
    }
  }

  void detach_frontend(const std::vector<InodeId>& lost_files) {
    if (std::exchange(is_frontend_attached_, false)) {
      frontend_.detach_filesystem(lost_files);
    }
  }

  void end_incarnation() {
    std::ranges::for_each(incarnation_scopes_, &TaskScope::cancel_all);
    if (incarnation_ && incarnation_->is_admitted()) {
      detach_frontend(incarnation_->get_filesystem().list_files_with_unwritten_data());
      earlier_lock_message_count_ = get_status().locks.messages_sent;
      previous_key_ = incarnation_->get_membership().get_reservation_key();
    }
    incarnation_.reset();
    is_restored_ = is_suspended_ = false;
  }

  // The caller outlives the incarnation, so `task` runs in a scope that ends with the latter.
  Task<Result<>> run_in_incarnation(Task<Result<>> task) {
    std::optional<Result<>> result;
    const auto scope = incarnation_scopes_.emplace(incarnation_scopes_.end(), environment_.loop);
    const ScopeExit cancel([this, scope] { incarnation_scopes_.erase(scope); });
    scope->spawn(store_result(std::move(task), result, state_changed_));
    while (!result && scope->get_task_count() > 0) {
      co_await state_changed_.wait();
    }
    co_return result.value_or(make_error(EBUSY, "node '{}' was evicted", options_.mount.name));
  }

  [[nodiscard]] Result<> check_handover_allowed() {
    if (state_ != NodeState::kServing) {
      return make_error(EBUSY, "node '{}' is joining or leaving the cluster", options_.mount.name);
    }
    if (incarnation_->get_membership().is_changing_version()) {
      return make_error(EBUSY, "the cluster is changing its protocol version");
    }
    const Membership& membership = incarnation_->get_membership();
    return check_no_assigned_replay(*membership.get_view(), membership.get_node_id());
  }

  void abort_node() {
    tasks_.cancel_all();
    end_incarnation();
    set_state(NodeState::kStopped);
  }

  void set_state(NodeState state) {
    state_ = state;
    state_changed_.notify_all();
  }

  Environment get_peer_environment() {
    return {environment_.loop, *peer_network_, environment_.random, environment_.reactor};
  }

  [[nodiscard]] TimePoint get_time() const { return environment_.loop.get_time(); }

  Environment environment_;
  NodeOptions options_;
  std::optional<Address> configured_listen_address_ = options_.mount.listen_address;
  MountFrontend& frontend_;
  Messenger::CallHandler inspection_handler_;
  std::function<Task<>()> admission_handler_;
  std::unique_ptr<ImpairedNetwork> peer_network_;

  NodeState state_ = NodeState::kStopped;
  bool has_served_ = false;
  bool is_frontend_attached_ = false;
  bool is_suspended_ = false;
  bool is_restored_ = false;  // `incarnation_` is that of a predecessor, and does not serve yet.
  // These two pass from check_handover() to restore_state().
  DiskSession checked_disk_;
  std::optional<PreparedConnections> prepared_connections_;
  TimePoint serving_since_;
  SnapshotIdentity snapshot_identity_;
  std::optional<VolumeId> volume_id_;
  ReservationKey previous_key_ = 0;
  std::optional<Error> last_error_;
  uint64_t rejoin_count_ = 0;
  uint64_t earlier_lock_message_count_ = 0;
  WaitQueue state_changed_;
  WaitQueue lease_extended_;

  std::optional<Incarnation> incarnation_;
  std::list<TaskScope> incarnation_scopes_;  // One for each call of run_in_incarnation().
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Node> Node::create(Environment environment, NodeOptions options,
                                   MountFrontend& frontend) {
  return std::make_unique<RejoiningNode>(environment, std::move(options), frontend);
}

}  // namespace rollfs
