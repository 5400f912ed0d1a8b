#include "membership/admission.h"

#include <algorithm>

#include "membership/cold_start.h"
#include "membership/copy_detection.h"
#include "membership/fencing.h"
#include "membership/inactivity.h"
#include "membership/initiator_check.h"
#include "membership/join_calls.h"
#include "membership/link_check.h"
#include "membership/messages.h"
#include "membership/retry.h"
#include "membership/stale_keys.h"
#include "membership/version_policy.h"
#include "membership/view_transition.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

Result<Member> describe_candidate(const MembershipContext& context) {
  const MembershipOptions& options = context.options;
  for (const std::string_view text :
       {options.node_name, options.address.host, options.software_version}) {
    if (text.empty() || text.size() > kMaxViewFieldLength) {
      return make_error(EINVAL, "node name, host and version must have 1 to {} bytes, not \"{}\"",
                        kMaxViewFieldLength, text);
    }
  }
  if (options.failure_domain.size() > kMaxViewFieldLength) {
    return make_error(EINVAL, "the failure domain has {} bytes, but the limit is {}",
                      options.failure_domain.size(), kMaxViewFieldLength);
  }
  return Member{.reservation_key = context.key,
                .host = options.address.host,
                .port = options.address.port,
                .software_version = options.software_version,
                .supported_versions = options.supported_versions,
                .node_name = options.node_name,
                .master_preference = options.master_preference,
                .failure_domain = options.failure_domain};
}

// True for the errors with which a live coordinator answers.
bool is_coordinator_error(int code) {
  return code == EBUSY || code == EUSERS || code == ENOSPC || code == EPROTONOSUPPORT;
}

class Joiner {
 public:
  Joiner(MembershipContext& context, Member candidate, TimePoint deadline)
      : context_(context), candidate_(std::move(candidate)), deadline_(deadline) {}

  Task<Result<Admission>> run() {
    CO_TRY(co_await read_compatible_view());
    const uint64_t checked_epoch = view_->epoch;
    CO_TRY(co_await check_distinct_initiator(context_, *view_));
    CO_TRY(co_await register_key());
    const Result<NodeId> id = co_await repeat_attempts();
    if (!id) {
      co_await withdraw_key();
      co_return Failure(id.error());
    }
    co_return Admission{*id, view_->timeouts, checked_epoch};
  }

 private:
  Task<Result<>> register_key() {
    return retry_operation(
        context_.loop, [this] { return context_.disk.register_key(context_.key); }, deadline_);
  }

  // Every eviction preempts the keys of the nodes that wait. The coordinator evicts the lost key
  // if it has admitted it, so that one is never registered again.
  Task<Result<NodeId>> replace_lost_key() {
    count_probe("membership.join_key_replaced");
    CO_TRY(co_await check_replacement_of_key(context_, view_->timeouts));
    candidate_.reservation_key = context_.key =
        generate_reservation_key(context_.environment.random);
    CO_TRY(co_await register_key());
    co_return make_error(EAGAIN, "another node has preempted the reservation key");
  }

  // The member at `address` has just read the keys of its disk, and lacks that of this node.
  Task<Result<>> refuse_copy(Address address) {
    const std::vector<ReservationKey> keys = CO_TRY(co_await context_.disk.read_keys());
    if (std::ranges::find(keys, context_.key) == keys.end() ||
        std::ranges::count(view_->recoveries, context_.key, &PendingRecovery::reservation_key) >
            0) {
      co_return {};
    }
    const std::optional<ReservationKey> holder = CO_TRY(co_await context_.disk.read_reservation());
    context_.monitor.drop_departed_nodes(*view_);
    const bool is_inactive =
        CO_TRY(co_await verify_inactivity(context_.loop, context_.disk, context_.superblock,
                                          context_.store, context_.monitor, *view_, holder));
    if (!is_inactive) {
      co_return {};
    }
    co_return make_copy_error(fmt::format("the member at {} does not use it", address.to_string()));
  }

  Task<Result<>> read_compatible_view() {
    // The header comes first: the body of a view for an unknown version may be undecodable.
    const ViewRecordHeader header = CO_TRY(co_await retry_operation(
        context_.loop, [&] { return context_.store.read_newest_header(); }, deadline_));
    CO_TRY(choose_cold_start_version(header.active_version, candidate_.supported_versions));
    view_ = CO_TRY(co_await retry_operation(
        context_.loop, [&] { return context_.store.read_newest_view(); }, deadline_));
    co_return {};
  }

  // Each attempt reads the view, whose size grows with the number of nodes that may be joining.
  [[nodiscard]] Duration get_max_retry_delay() const {
    const size_t node_count = view_->members.size() + view_->recoveries.size();
    return view_->timeouts.heartbeat_interval *
           static_cast<int64_t>(1 + (node_count / (2 * kMaxSmallClusterSize)));
  }

  Task<Result<NodeId>> repeat_attempts() {
    // One of the members that fill the slots may be dead and not evicted yet.
    const TimePoint slot_deadline = context_.loop.get_time() + 2 * view_->timeouts.silence;
    for (Duration delay = 10ms;; delay = std::min(2 * delay, get_max_retry_delay())) {
      Result<NodeId> id = co_await attempt_admission();
      if (id) {
        co_return id;
      }
      const int code = id.error().code;
      const TimePoint now = context_.loop.get_time();
      // After EPROTONOSUPPORT, the next view decides: the active version has just changed.
      if (code == ENOSPC || code == kErrorFenced || code == kErrorCorrupt || code == EXDEV ||
          code == EADDRINUSE || (code == EUSERS && now >= slot_deadline) ||
          (code == EPROTONOSUPPORT && needs_cold_start())) {
        co_return id;
      }
      if (now >= deadline_) {
        co_return make_error(ETIMEDOUT, "not admitted within {} s: {}",
                             context_.options.join_timeout / 1s, id.error().to_string());
      }
      const Duration jitter(context_.environment.random.generate_below(delay.count()));
      co_await sleep_for(context_.loop, delay + jitter);
      CO_TRY(co_await read_compatible_view());
    }
  }

  Task<Result<NodeId>> attempt_admission() {
    Error error{EAGAIN, "another node is starting the cluster"};
    if (const Member* coordinator = view_->find_member(view_->coordinator);
        coordinator != nullptr && !needs_cold_start()) {
      const Address address{coordinator->host, coordinator->port};
      Result<NodeId> id = co_await call_coordinator(address);
      if (!id && id.error().code == kErrorFenced) {
        CO_TRY(co_await refuse_copy(address));
        co_return co_await replace_lost_key();
      }
      if (id || is_coordinator_error(id.error().code)) {
        co_return id;
      }
      error =
          add_context(id.error(), "cannot reach the coordinator at " + address.to_string()).value();
    }
    const std::optional<ReservationKey> holder = CO_TRY(co_await context_.disk.read_reservation());
    context_.monitor.drop_departed_nodes(*view_);
    // On a real device the new key inherits the reservation of the previous key of this host.
    if (holder != context_.key || !view_->is_clean_shutdown()) {
      const bool is_inactive =
          CO_TRY(co_await verify_inactivity(context_.loop, context_.disk, context_.superblock,
                                            context_.store, context_.monitor, *view_, holder));
      if (!is_inactive) {
        if (needs_cold_start()) {
          CO_TRY(co_await refuse_running_cluster(holder));
        }
        co_return Failure(error);
      }
      if (const std::optional<Address> address =
              co_await find_member_of_other_disk(context_, *view_, encode_join_request())) {
        CO_TRY(co_await refuse_copy(*address));
        co_return co_await replace_lost_key();
      }
    }
    const bool is_holder = CO_TRY(co_await retry_operation(
        context_.loop, [&] { return acquire_reservation(context_.disk, context_.key, holder); },
        deadline_));
    if (is_holder) {
      // The previous holder had begun a cold start, and no recovery will fence its stale keys.
      if (view_->is_clean_shutdown() && holder && holder != view_->writer_key &&
          holder != context_.key) {
        CO_TRY(co_await retry_operation(
            context_.loop, [&] { return preempt_unlisted_keys(context_, {}); }, deadline_));
      }
      co_return co_await run_cold_start(context_, candidate_, deadline_);
    }
    count_probe("membership.cold_start_lost");
    const std::vector<ReservationKey> keys = CO_TRY(co_await context_.disk.read_keys());
    if (std::ranges::find(keys, context_.key) == keys.end()) {
      co_return co_await replace_lost_key();
    }
    co_return Failure(error);
  }

  // A coordinator of release 1.3.1 admits release 1.3.0, which must not end an existing mount.
  [[nodiscard]] Result<> check_releases() const {
    return context_.options.is_rejoining ? Result<>() : check_member_releases(*view_);
  }

  // True if this node cannot join the members of the view.
  [[nodiscard]] bool needs_cold_start() const {
    return !contains_version(candidate_.supported_versions, view_->active_version) ||
           !check_releases();
  }

  // Succeeds if the activity on the volume can be the cold start of another node, which replaces
  // `previous_holder` and then raises the version.
  Task<Result<>> refuse_running_cluster(std::optional<ReservationKey> previous_holder) {
    CO_TRY(co_await read_compatible_view());
    const std::optional<ReservationKey> holder = CO_TRY(co_await context_.disk.read_reservation());
    if (holder != previous_holder) {
      co_return {};
    }
    CO_TRY(check_version_support(view_->active_version, candidate_.supported_versions));
    co_return check_releases();
  }

  [[nodiscard]] Bytes encode_join_request() const {
    JoinRequest request{candidate_, context_.options.previous_key};
    request.candidate.failure_domain = get_listed_failure_domain(*view_, candidate_.failure_domain);
    return encode_membership_message(std::move(request), view_->active_version);
  }

  Task<Result<NodeId>> call_coordinator(Address address) {
    const ProtocolVersion version = view_->active_version;
    CO_TRY(co_await check_coordinator_link(context_, *view_, address));
    if (context_.options.previous_key != 0) {
      CO_TRY(co_await check_member_links(context_, *view_));
    }
    const Bytes bytes = CO_TRY(co_await call_with_disk_timeout(
        context_, std::move(address), encode_join_request(), view_->timeouts.lease));
    const MembershipMessage message = CO_TRY(decode_membership_message(bytes, version));
    const auto* response = std::get_if<JoinResponse>(&message);
    if (response == nullptr || response->id.slot >= context_.superblock.slot_count) {
      co_return make_error(EBADMSG, "invalid response of type {} to a join", message.index());
    }
    co_return response->id;
  }

  // The holder never unregisters: without a reservation, fenced nodes could write. A key that
  // stays behind is preempted by a coordinator.
  Task<> withdraw_key() {
    const auto holder = co_await context_.disk.read_reservation();
    if (holder && *holder != context_.key) {
      std::ignore = co_await context_.disk.unregister_key();
    }
  }

  MembershipContext& context_;
  Member candidate_;
  TimePoint deadline_;
  ViewPointer view_;  // The newest on the disk, which is not necessarily committed.
};

}  // namespace

Failure make_copy_error(std::string_view evidence) {
  return make_error(EXDEV,
                    "the disk is a copy of another: {}; mount it with `-o snapshot`, or run "
                    "`rollfs fsck --repair` to make it a volume of its own",
                    evidence);
}

Task<Result<Admission>> obtain_admission(MembershipContext& context) {
  Member candidate = CO_TRY(describe_candidate(context));
  Joiner joiner(context, std::move(candidate),
                context.loop.get_time() + context.options.join_timeout);
  co_return co_await joiner.run();
}

}  // namespace rollfs
