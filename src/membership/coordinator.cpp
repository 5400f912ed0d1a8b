#include "membership/coordinator.h"

#include <algorithm>

#include "membership/fencing.h"
#include "membership/retry.h"
#include "membership/shard_assignment.h"
#include "membership/stale_keys.h"
#include "membership/version_policy.h"
#include "membership/view_transition.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

// Every member processes every view, so a larger cluster collects larger batches.
constexpr Duration kBatchDelayPerMember = 200us;
constexpr Duration kLinkMonitorInterval = 50ms;
// In silence timeouts. A node that is waiting for a cold start sends no join request meanwhile.
constexpr int kStaleKeyTimeoutFactor = 12;

bool has_changes(const View& view, const View& next) {
  return next.writer_key != view.writer_key || next.coordinator != view.coordinator ||
         next.members != view.members || next.recoveries != view.recoveries;
}

}  // namespace

Coordinator::Coordinator(MembershipContext& context, LocalMember& member, VersionChanger& changer)
    : context_(context),
      member_(member),
      requests_(context.loop, member, changer, trigger_),
      fencing_tasks_(context.loop) {
  context_.messenger.set_call_handler(
      [this](Bytes bytes) { return handle_call(std::move(bytes)); });
}

Coordinator::~Coordinator() { context_.messenger.set_call_handler(nullptr); }

Task<Result<>> Coordinator::run() {
  TaskScope link_monitor(context_.loop);
  link_monitor.spawn(monitor_links());
  while (!member_.get_outcome()) {
    const TimePoint start_time = context_.loop.get_time();
    start_fencing();
    CO_TRY(co_await retry_operation(context_.loop, [this] { return process_changes(); }));
    start_fencing();
    const auto member_count = static_cast<int64_t>(member_.get_view()->members.size());
    co_await sleep_for(context_.loop, member_count * kBatchDelayPerMember);
    co_await trigger_.wait_until(start_time + member_.get_timeouts().heartbeat_interval);
  }
  co_return {};
}

void Coordinator::record_replay(NodeId replayer, NodeId victim) {
  const PendingRecovery* recovery = member_.get_view()->find_recovery(victim);
  if (recovery != nullptr && recovery->replayer == replayer) {
    replayed_.insert(victim);
    trigger_.signal();
  }
}

Task<Result<Bytes>> Coordinator::handle_call(Bytes bytes) {
  const ProtocolVersion version = member_.get_view()->active_version;
  const MembershipMessage message = CO_TRY(decode_membership_message(bytes, version));
  if (const auto* request = std::get_if<JoinRequest>(&message)) {
    const NodeId id = CO_TRY(co_await handle_join(*request));
    co_return encode_membership_message(JoinResponse{id}, version);
  }
  if (const auto* request = std::get_if<ClusterRequest>(&message)) {
    CO_TRY(co_await requests_.execute_request(*request));
    co_return encode_membership_message(ClusterResponse{}, version);
  }
  co_return make_error(EBADMSG, "a message of type {} is not a request", message.index());
}

Task<Result<NodeId>> Coordinator::handle_join(JoinRequest request) {
  if (pending_joins_.size() >= size_t{2} * context_.superblock.slot_count) {
    co_return make_error(EBUSY, "{} joins are pending", pending_joins_.size());
  }
  unlisted_keys_.erase(request.candidate.reservation_key);
  if (const Member* previous = member_.get_view()->find_member_with_key(request.previous_key);
      previous != nullptr && previous->id != member_.get_id()) {
    required_evictions_.emplace(previous->id, EvictionCause::kReplaced);
  }
  const auto join = std::make_shared<PendingJoin>();
  join->candidate = request.candidate;
  pending_joins_.push_back(join);
  trigger_.signal();
  co_return co_await join->result.take_value();
}

Task<Result<>> Coordinator::process_changes() {
  // The keys of these candidates were registered before audit_keys() reads them.
  const JoinBatch joins = pending_joins_;
  Mutex::Guard guard;
  if (!joins.empty()) {
    guard = co_await admission_mutex_.lock();
  }
  std::vector<ReservationKey> keys;
  bool is_copy_replaced = false;  // By a late write.
  if (!joins.empty() || context_.loop.get_time() >= next_audit_time_) {
    keys = CO_TRY(co_await audit_keys());
    is_copy_replaced = has_feature(member_.get_view()->active_version, kQuarantineFeature) &&
                       co_await context_.store.has_older_copy(member_.get_view()->epoch);
  }
  ClusterHealth cluster = CO_TRY(co_await assess_cluster(context_, member_, first_sequences_));
  add_stall_victim(cluster);
  CO_TRY(co_await preempt_leaving_members(cluster));

  observe_links();
  const ViewPointer view = member_.get_view();
  View next = begin_next_view(*view, context_.key);
  next.coordinator = member_.get_id();
  remove_members(next, cluster);
  std::erase_if(next.recoveries,
                [&](const PendingRecovery& recovery) { return replayed_.contains(recovery.id); });
  std::vector<Result<NodeId>> join_results;
  for (const auto& join : joins) {
    join_results.push_back(admit_candidate(next, join->candidate, keys));
    if (!join_results.back() && refusal_log_limit_.try_acquire(context_.loop.get_time())) {
      log_warning("refused to admit {}: {}", join->candidate.node_name,
                  join_results.back().error().to_string());
    }
  }
  hand_over_if_departing(next, cluster);
  update_recoveries(next, cluster);
  suspicion_.mark_suspects(next, context_.loop.get_time());
  const ClusterRequestExecutor::EditBatch edits = requests_.apply_edits(next);
  if (!edits.empty() || is_copy_replaced || has_changes(*view, next)) {
    assign_shards(*view, next);
    CO_TRY(co_await commit_view(std::move(next)));
  }
  ClusterRequestExecutor::complete_edits(edits);
  for (size_t index = 0; index < joins.size(); ++index) {
    joins[index]->result.set_value(std::move(join_results[index]));
  }
  pending_joins_.erase(pending_joins_.begin(), pending_joins_.begin() + std::ssize(joins));
  co_return {};
}

Task<Result<std::vector<ReservationKey>>> Coordinator::audit_keys() {
  std::vector<ReservationKey> keys = CO_TRY(co_await context_.disk.read_keys());
  std::ranges::sort(keys);
  if (!std::ranges::binary_search(keys, context_.key)) {
    co_return make_error(kErrorFenced, "reservation key {:#x} was preempted", context_.key);
  }
  std::set<ReservationKey> listed_keys;
  for (const Member& member : member_.get_view()->members) {
    listed_keys.insert(member.reservation_key);
    if (!std::ranges::binary_search(keys, member.reservation_key)) {
      required_evictions_.emplace(member.id, EvictionCause::kKeyRemoved);
    }
  }
  const TimePoint now = context_.loop.get_time();
  const Duration silence = member_.get_timeouts().silence;
  const std::map<ReservationKey, TimePoint> earlier_keys = std::exchange(unlisted_keys_, {});
  std::vector<ReservationKey> stale_keys;
  for (const ReservationKey key : keys) {
    if (!listed_keys.contains(key)) {
      const TimePoint use_time = earlier_keys.contains(key) ? earlier_keys.at(key) : now;
      unlisted_keys_.emplace(key, use_time);
      if (now - use_time >= kStaleKeyTimeoutFactor * silence) {
        count_probe("membership.stale_key");
        stale_keys.push_back(key);
      }
    }
  }
  std::erase_if(keys,
                [&](ReservationKey key) { return std::ranges::binary_search(stale_keys, key); });
  CO_TRY(co_await preempt_keys(context_.loop, context_.disk, context_.key, std::move(stale_keys)));
  next_audit_time_ = now + silence;
  co_return keys;
}

// This precedes the commit that frees their slots, so that no late heartbeat hits a reused slot.
Task<Result<>> Coordinator::preempt_leaving_members(const ClusterHealth& cluster) {
  std::vector<ReservationKey> keys;
  keys.reserve(cluster.leaving.size());
  for (const NodeId id : cluster.leaving) {
    keys.push_back(member_.get_view()->find_member(id)->reservation_key);
  }
  return preempt_keys(context_.loop, context_.disk, context_.key, std::move(keys));
}

void Coordinator::add_stall_victim(ClusterHealth& cluster) {
  const View& view = *member_.get_view();
  const bool is_disturbed = cluster.has_failure || !cluster.evictions.empty() ||
                            !view.recoveries.empty() || requests_.is_changing_version();
  const TimePoint now = context_.loop.get_time();
  if (const auto verdict =
          stall_detector_.detect_stalls(cluster.stalls, view.members.size(), is_disturbed, now)) {
    stall_detector_.record_eviction(now);
    cluster.evictions.emplace(verdict->victim, verdict->cause);
    std::erase(cluster.reachable, verdict->victim);
  }
}

void Coordinator::remove_members(View& next, const ClusterHealth& cluster) {
  for (const NodeId id : cluster.leaving) {
    remove_member(next, id);
  }
  std::map<NodeId, EvictionCause> evictions = std::exchange(member_.get_depositions(), {});
  evictions.merge(std::exchange(required_evictions_, {}));
  evictions.insert(cluster.evictions.begin(), cluster.evictions.end());
  for (const NodeId id : requests_.get_requested_evictions()) {
    evictions.emplace(id, EvictionCause::kRequested);
  }
  for (const auto& [id, cause] : evictions) {
    if (id != member_.get_id() && next.find_member(id) != nullptr) {
      evict_for_cause(next, id, cause);
    }
  }
}

void Coordinator::evict_for_cause(View& next, NodeId id, EvictionCause cause) {
  const std::string node_name = next.find_member(id)->node_name;
  count_probe(fmt::format("membership.evicted.{}", format_eviction_cause(cause)));
  log_warning("view {} evicts node {} ({}): {}", next.epoch, id.slot, node_name,
              explain_eviction_cause(cause, next.timeouts));
  backoff_.record_eviction(node_name, cause, context_.loop.get_time());
  evict_member(next, id);
  record_eviction(next, node_name, cause);
}

Result<NodeId> Coordinator::admit_candidate(View& next, const Member& candidate,
                                            const std::vector<ReservationKey>& keys) {
  const ReservationKey key = candidate.reservation_key;
  if (const Member* member = next.find_member_with_key(key)) {
    count_probe("membership.repeated_join");
    return member->id;
  }
  if (!std::ranges::binary_search(keys, key) ||
      std::ranges::count(next.recoveries, key, &PendingRecovery::reservation_key) > 0) {
    count_probe("membership.unregistered_join");
    return make_error(kErrorFenced, "reservation key {:#x} is not registered or was evicted", key);
  }
  if (requests_.is_changing_version()) {
    count_probe("membership.join_during_version_change");
    return make_error(EBUSY, "the cluster is changing its protocol version");
  }
  if (const Result<> result = check_release("this node", candidate.software_version); !result) {
    // An older release repeats its request after any other error code.
    return make_error(ENOSPC, "join refused: {}", result.error().message);
  }
  const Duration delay =
      backoff_.get_remaining_delay(candidate.node_name, context_.loop.get_time());
  if (delay > Duration{}) {
    count_probe("membership.join_deferred");
    return make_error(EBUSY, "{} was evicted repeatedly and may rejoin in {} ms",
                      candidate.node_name, delay / 1ms);
  }
  return admit_member(next, candidate, context_.superblock);
}

// Without a successor, this member stays until the others have failed and have been recovered.
void Coordinator::hand_over_if_departing(View& next, const ClusterHealth& cluster) {
  const NodeId own_id = member_.get_id();
  const bool is_evicted = cluster.evictions.contains(own_id);
  if (!is_evicted && !member_.is_leaving() &&
      !requests_.get_requested_evictions().contains(own_id)) {
    return;
  }
  // If its links condemn this member, the members that it cannot reach are the side that stays.
  // The highest slot is the least likely to master shards.
  NodeId successor;
  const bool is_cut_off = is_evicted && cluster.evictions.at(own_id) == EvictionCause::kLinkFailed;
  for (const NodeId id : is_cut_off ? cluster.unreachable : cluster.reachable) {
    successor = next.find_member(id) != nullptr ? id : successor;
  }
  const bool is_last = next.members.size() == 1 && next.recoveries.empty();
  if (successor == NodeId{} && !(is_last && member_.is_leaving())) {
    return;
  }
  if (member_.is_leaving()) {
    remove_member(next, own_id);
  } else {
    evict_for_cause(next, own_id,
                    is_evicted ? cluster.evictions.at(own_id) : EvictionCause::kRequested);
  }
  next.coordinator = successor;
}

void Coordinator::update_recoveries(View& next, const ClusterHealth& cluster) {
  // A departing coordinator is not fenced until its successor has taken over.
  if (next.coordinator != member_.get_id()) {
    return;
  }
  std::vector<NodeId> candidates = cluster.reachable;
  std::erase_if(candidates, [&](NodeId id) {
    const Member* candidate = next.find_member(id);
    return candidate == nullptr || candidate->is_suspect;
  });
  candidates.insert(candidates.begin(), member_.get_id());
  assign_replayers(next, lease_expired_, candidates);
}

Task<Result<>> Coordinator::commit_view(View next) {
  const ViewPointer previous = member_.get_view();
  const ViewPointer view = std::make_shared<const View>(std::move(next));
  // A failed write may have been read by someone, so only the same view is ever written again.
  CO_TRY(co_await retry_operation(context_.loop, [&] { return context_.store.write_view(*view); }));
  log_info("committed view {}: {} members, {} awaiting recovery", view->epoch, view->members.size(),
           view->recoveries.size());
  // In the version of `previous`, since this update is how a member learns of a new version.
  const Bytes update = encode_membership_message(
      ViewUpdate{view->epoch, encode_view_delta(*previous, *view)}, previous->active_version);
  for (const Member& member : previous->members) {
    if (member.id != member_.get_id()) {
      context_.messenger.send(member.id, Channel::kMembership, update);
    }
  }
  member_.publish_epoch(view->epoch);
  if (view->coordinator != member_.get_id()) {
    co_await member_.flush_heartbeat();  // The successor may be reachable only through the disk.
  }
  member_.install_view(view);
  if (view->active_version != previous->active_version) {
    co_await member_.flush_heartbeat();  // It keeps the version if the view records are damaged.
  }
  co_return {};
}

Task<> Coordinator::monitor_links() {
  while (true) {
    co_await sleep_for(context_.loop, kLinkMonitorInterval);
    const Duration timeout = get_link_timeout(member_.get_timeouts());
    const auto has_just_timed_out = [&](const LinkFailure& failure) {
      return failure.duration >= timeout && failure.duration < timeout + 2 * kLinkMonitorInterval;
    };
    if (observe_links() ||
        std::ranges::any_of(context_.messenger.get_link_failures(), has_just_timed_out)) {
      trigger_.signal();
    }
  }
}

bool Coordinator::observe_links() {
  return suspicion_.observe_links(*member_.get_view(), context_.messenger,
                                  context_.loop.get_time());
}

void Coordinator::start_fencing() {
  const View& view = *member_.get_view();
  for (std::set<NodeId>* ids : {&fencing_started_, &lease_expired_, &replayed_}) {
    std::erase_if(*ids, [&](NodeId id) { return view.find_recovery(id) == nullptr; });
  }
  std::vector<PendingRecovery> victims;
  for (const PendingRecovery& recovery : view.recoveries) {
    if (recovery.replayer == NodeId{} && fencing_started_.insert(recovery.id).second) {
      victims.push_back(recovery);
    }
  }
  if (!victims.empty()) {
    fencing_tasks_.spawn(run_fencing(std::move(victims)));
  }
}

Task<Result<>> Coordinator::preempt_former_members(std::vector<PendingRecovery> victims) {
  const Mutex::Guard guard = co_await admission_mutex_.lock();
  co_return co_await preempt_unlisted_keys(context_, member_.get_view()->members,
                                           std::move(victims));
}

Task<Result<>> Coordinator::fence_members(std::vector<PendingRecovery> victims) {
  uint64_t epoch = 0;
  for (const PendingRecovery& victim : victims) {
    epoch = std::max(epoch, victim.id.incarnation);
  }
  const auto list_predecessors = [&] {
    return list_possible_predecessors(*member_.get_view(), context_.monitor, member_.get_id(),
                                      epoch);
  };
  const std::vector<NodeId> predecessors = list_predecessors();
  CO_TRY(co_await preempt_former_members(victims));
  if (!predecessors.empty()) {
    count_probe("membership.possible_predecessor");
    while (!list_predecessors().empty()) {
      co_await member_.wait_for_change();
    }
    CO_TRY(co_await preempt_former_members({}));
  }
  co_return co_await wait_for_lease_expiry(context_.loop, context_.monitor, std::move(victims),
                                           member_.get_timeouts().lease);
}

Task<> Coordinator::run_fencing(std::vector<PendingRecovery> victims) {
  const Result<> fenced =
      co_await retry_operation(context_.loop, [&] { return fence_members(victims); });
  if (!fenced) {
    member_.end_membership(fenced);
    co_return;
  }
  for (const PendingRecovery& victim : victims) {
    lease_expired_.insert(victim.id);
  }
  trigger_.signal();
}

}  // namespace rollfs
