#include "membership/membership.h"

#include "base/log.h"
#include "base/scope_exit.h"
#include "membership/coordinator.h"
#include "membership/copy_detection.h"
#include "membership/election.h"
#include "membership/fencing.h"
#include "membership/initiator_check.h"
#include "membership/quarantine/client.h"
#include "membership/replay_runner.h"
#include "membership/request_client.h"
#include "rpc/protocol_version.h"

namespace rollfs {

// Starts the tasks of a member in order, and stops them all when its membership ends.
class Membership::Incarnation {
 public:
  Incarnation(Environment environment, BlockDevice& disk, const Superblock& superblock,
              Messenger& messenger, MembershipOptions options, MembershipCallbacks callbacks)
      : context_{environment,
                 disk,
                 superblock,
                 messenger,
                 std::move(options),
                 std::move(callbacks),
                 generate_reservation_key(environment.random)},
        member_tasks_(environment.loop),
        supervisor_(environment.loop) {}

  ~Incarnation() { stop_tasks(); }

  Task<Result<>> join() {
    CHECK(!member_);
    context_.update_late_write_tolerance();
    const Admission admission = CO_TRY(co_await obtain_admission(context_));
    const TimePoint deadline = context_.loop.get_time() + context_.options.join_timeout;
    create_member(admission);
    supervisor_.spawn(supervise_member());
    while (!member_->get_outcome() && !(member_->get_view() && has_lease())) {
      if (!co_await member_->wait_for_change(deadline)) {
        member_->end_membership(make_error(
            ETIMEDOUT, "admitted to slot {}, but the disk does not respond", admission.id.slot));
      }
    }
    if (!member_->get_outcome()) {
      if (Result<> result =
              co_await check_concurrent_joins(context_, *member_->get_view(), admission);
          !result) {
        member_->end_membership(std::move(result));
      }
    }
    has_joined_ = !member_->get_outcome();
    co_return member_->get_outcome().value_or(Result<>());
  }

  Task<Result<>> leave() {
    CHECK(has_joined_);
    const Duration timeout = get_cluster_request_timeout(member_->get_timeouts());
    const TimePoint deadline = context_.loop.get_time() + timeout;
    if (!member_->get_outcome()) {
      member_->start_leaving();
      member_tasks_.spawn(request_removal());
    }
    while (!member_->get_outcome()) {
      if (!co_await member_->wait_for_change(deadline)) {
        member_->end_membership(
            make_error(ETIMEDOUT, "no coordinator removed this node within {} s", timeout / 1s));
      }
    }
    co_return *member_->get_outcome();
  }

  void save_state(StateWriter& writer) const {
    writer.write(member_->get_id(), encode_view_delta(View{}, *member_->get_view()));
    member_->save_state(writer);
  }

  Result<> restore_state(StateReader& reader) {
    const auto id = reader.read<NodeId>();
    const auto encoded_view = reader.read<Bytes>();
    TRY(reader.get_status());
    View view = TRY(apply_view_delta(View{}, encoded_view, context_.superblock.slot_count));
    TRY(check_version_support(view.active_version, context_.options.supported_versions));
    const Member* member = view.find_member(id);
    if (!reader.require(member != nullptr, "the node is not a member of its view")) {
      return reader.get_status();
    }
    TRY(check_no_assigned_replay(view, id));
    context_.key = member->reservation_key;
    create_member({id, view.timeouts});
    member_->restore_state(std::make_shared<const View>(std::move(view)), reader);
    return {};
  }

  void resume() {
    has_joined_ = true;
    supervisor_.spawn(supervise_member());
  }

  Task<Result<>> wait_for_lease_renewal() {
    CHECK(member_.has_value());
    while (!has_lease()) {
      if (member_->get_outcome()) {
        co_return make_error(kErrorFenced, "node {} is no longer a member", member_->get_id().slot);
      }
      co_await member_->wait_for_change();
    }
    co_return {};
  }

  Task<Result<>> submit_request(ClusterRequest request) {
    if (!version_changer_) {
      co_return make_error(kErrorFenced, "this node is not a member");
    }
    // The result if the membership ends first, which is what an eviction of this node asks for.
    Result<> fallback;
    if (request != ClusterRequest(EvictionRequest{member_->get_id()})) {
      fallback = make_error(kErrorFenced, "this node lost its membership during the request");
    }
    const auto result = std::make_shared<Completion<Result<>>>();
    member_tasks_.spawn_inline(run_request(std::move(request), result, std::move(fallback)));
    co_return co_await result->take_value();
  }

  [[nodiscard]] bool is_changing_version() const {
    return version_changer_ && version_changer_->is_in_progress();
  }

  void stop_tasks() {
    member_tasks_.cancel_all();
    coordinator_.reset();
    version_changer_.reset();
    if (std::exchange(has_handler_, false)) {
      context_.messenger.set_handler(Channel::kMembership, nullptr);
      context_.messenger.set_call_handler(nullptr);
    }
  }

  MembershipContext& get_context() { return context_; }
  [[nodiscard]] ReservationKey get_key() const { return context_.key; }
  // Null until the admission.
  [[nodiscard]] const LocalMember* get_member() const { return member_ ? &*member_ : nullptr; }

 private:
  void create_member(Admission admission) {
    member_.emplace(context_, admission);
    quarantine_client_.emplace(context_, *member_);
    context_.request_quarantine =
        std::bind_front(&QuarantineClient::send_request, &*quarantine_client_);
  }

  [[nodiscard]] bool has_lease() const {
    return context_.loop.get_time() < member_->get_lease_expiry();
  }

  Task<> run_request(ClusterRequest request, std::shared_ptr<Completion<Result<>>> completion,
                     Result<> result) {
    const ScopeExit complete([&] { completion->set_value(std::move(result)); });
    result =
        co_await send_cluster_request(context_, *member_, *version_changer_, std::move(request));
  }

  Task<> supervise_member() {
    member_tasks_.spawn(member_->run_heartbeats());
    member_tasks_.spawn(member_->run_view_catch_up());
    member_tasks_.spawn(run_roles());
    while (!member_->get_outcome()) {
      co_await member_->wait_for_change();
    }
    stop_tasks();
    if (has_joined_ && !member_->is_leaving()) {
      const Error& cause = member_->get_outcome()->error();
      log_warning("this node has been evicted: {}", cause.to_string());
      context_.callbacks.on_fenced(cause);
    }
  }

  Task<> run_roles() {
    while (!member_->get_view()) {
      co_await member_->wait_for_change();
    }
    version_changer_ = std::make_unique<VersionChanger>(context_, *member_);
    has_handler_ = true;
    context_.messenger.set_handler(Channel::kMembership, [this](NodeId sender, ByteSpan bytes) {
      return handle_message(sender, bytes);
    });
    context_.messenger.set_call_handler(std::bind_front(answer_call_as_member, std::ref(context_)));
    member_tasks_.spawn(run_assigned_replays(context_, *member_));
    member_tasks_.spawn(declare_own_software(context_, *member_));
    Result<> result = co_await wait_for_election(context_, *member_);
    if (result && !member_->get_outcome()) {
      coordinator_.emplace(context_, *member_, *version_changer_);
      result = co_await coordinator_->run();
    }
    member_->end_membership(std::move(result));
  }

  Result<> handle_message(NodeId sender, ByteSpan bytes) {
    const MembershipMessage message = TRY(decode_membership_message(
        bytes, member_->get_view()->active_version, context_.messenger.get_previous_version()));
    return std::visit([&](const auto& body) { return dispatch_message(sender, body); }, message);
  }

  template <typename Body>
  Result<> dispatch_message(NodeId sender, const Body& body) {
    if constexpr (std::is_same_v<Body, ViewUpdate>) {
      return member_->apply_view_update(body);
    } else if constexpr (std::is_same_v<Body, ReplayReport>) {
      if (coordinator_) {
        coordinator_->record_replay(sender, body.id);
      }
    } else if constexpr (std::is_same_v<Body, LeaveNotice>) {
      if (coordinator_) {
        coordinator_->request_assessment();
      }
    } else if constexpr (requires { version_changer_->handle_message(sender, body); }) {
      version_changer_->handle_message(sender, body);
    } else if constexpr (requires { quarantine_client_->handle_message(sender, body); }) {
      quarantine_client_->handle_message(sender, body);
    } else if constexpr (requires(QuarantineServer server) {
                           server.handle_message(sender, body);
                         }) {
      if (coordinator_) {
        coordinator_->get_quarantine_server().handle_message(sender, body);
      }
    } else {
      return make_error(EBADMSG, "a message of type {} is valid only in a call",
                        MembershipMessage(body).index());
    }
    return {};
  }

  // The coordinator drops its connection to a former member, so the answer comes from the disk.
  Task<> request_removal() {
    co_await member_->flush_heartbeat();
    member_->send_message(member_->get_view()->coordinator, LeaveNotice{});
    for (Duration delay = 2ms;;
         delay = std::min(2 * delay, member_->get_timeouts().heartbeat_interval)) {
      co_await sleep_for(context_.loop, delay);
      const Result<ViewRecordHeader> header = co_await context_.store.read_newest_header();
      if (!header || header->epoch <= member_->get_view()->epoch) {
        continue;
      }
      // If a power loss undoes this view, the next one follows the flag in the heartbeat.
      const Result<ViewPointer> view = co_await context_.store.read_newest_view();
      if (view && !coordinator_ && (*view)->find_member(member_->get_id()) == nullptr) {
        member_->accept_removal(**view);
      }
    }
  }

  MembershipContext context_;
  std::optional<LocalMember> member_;
  std::optional<QuarantineClient> quarantine_client_;
  std::unique_ptr<VersionChanger> version_changer_;  // Exists while the member runs its roles.
  std::optional<Coordinator> coordinator_;
  bool has_joined_ = false;
  bool has_handler_ = false;
  TaskScope member_tasks_;
  TaskScope supervisor_;
};

Membership::Membership(Environment environment, BlockDevice& disk, const Superblock& superblock,
                       Messenger& messenger, MembershipOptions options,
                       MembershipCallbacks callbacks)
    : incarnation_(std::make_unique<Incarnation>(environment, disk, superblock, messenger,
                                                 std::move(options), std::move(callbacks))) {}

Membership::~Membership() = default;

Task<Result<>> Membership::join() { return incarnation_->join(); }

Task<Result<>> Membership::leave() { return incarnation_->leave(); }

void Membership::stop_tasks() { incarnation_->stop_tasks(); }

Task<Result<>> Membership::submit_request(ClusterRequest request) {
  return incarnation_->submit_request(std::move(request));
}

RedirectingDevice& Membership::get_volume_disk() const {
  return incarnation_->get_context().volume_disk;
}

Task<> Membership::quarantine_ranges(std::vector<DiskRange> ranges) {
  return incarnation_->get_context().quarantine_ranges(std::move(ranges));
}

Task<Result<>> Membership::end_quarantine() {
  co_await incarnation_->get_context().request_quarantine({.ends_all = true});
  co_return {};
}

bool Membership::is_changing_version() const { return incarnation_->is_changing_version(); }

void Membership::save_state(StateWriter& writer) const { incarnation_->save_state(writer); }

Result<> Membership::restore_state(StateReader& reader) {
  return incarnation_->restore_state(reader);
}

void Membership::resume() { incarnation_->resume(); }

ReservationKey Membership::get_reservation_key() const { return incarnation_->get_key(); }

NodeId Membership::get_node_id() const {
  const LocalMember* member = incarnation_->get_member();
  return member != nullptr ? member->get_id() : NodeId{};
}

std::shared_ptr<const View> Membership::get_view() const {
  const LocalMember* member = incarnation_->get_member();
  return member != nullptr ? member->get_view() : nullptr;
}

TimePoint Membership::get_lease_expiry() const {
  const LocalMember* member = incarnation_->get_member();
  return member != nullptr ? member->get_lease_expiry() : TimePoint{};
}

Task<Result<>> Membership::wait_for_lease_renewal() {
  return incarnation_->wait_for_lease_renewal();
}

}  // namespace rollfs
