#include "membership/initiator_check.h"

namespace rollfs {
namespace {

Failure make_shared_initiator_error(const Member& member) {
  return make_error(EADDRINUSE,
                    "node {} at {} has the same initiator name or NVMe host identifier as "
                    "this host, so the disk could not fence one without the other",
                    member.node_name, member.host);
}

}  // namespace

Task<Result<>> check_distinct_initiator(MembershipContext& context, const View& view) {
  std::vector<ReservationKey> keys;
  for (const Member& member : view.members) {
    if (member.host != context.options.address.host) {
      keys.push_back(member.reservation_key);
    }
  }
  keys = CO_TRY(co_await context.disk.select_host_keys(std::move(keys)));
  // Such a member can also be an earlier mount of this host, with another address.
  for (const ReservationKey key : keys) {
    const Member& member = *view.find_member_with_key(key);
    HeartbeatMonitor monitor(context.loop, context.disk, context.superblock);
    CO_TRY(co_await monitor.read_heartbeats({member.id}));
    co_await sleep_for(context.loop, view.timeouts.silence);
    const bool has_changed = CO_TRY(co_await monitor.read_heartbeats({member.id}));
    if (has_changed && monitor.find_heartbeat(member.id) != nullptr) {
      co_return make_shared_initiator_error(member);
    }
  }
  co_return {};
}

Task<Result<>> check_replacement_of_key(MembershipContext& context, Timeouts timeouts) {
  std::vector<ReservationKey> keys = CO_TRY(co_await context.disk.read_keys());
  std::erase(keys, context.key);
  keys = CO_TRY(co_await context.disk.select_host_keys(std::move(keys)));
  if (keys.empty()) {
    co_return {};
  }
  co_await sleep_for(context.loop, timeouts.silence);  // Lets the other host finish its join.
  const ViewPointer view = CO_TRY(co_await context.store.read_newest_view());
  co_return co_await check_distinct_initiator(context, *view);
}

// The earlier member registered before its admission, and so before this check.
Task<Result<>> check_concurrent_joins(MembershipContext& context, View view, Admission admission) {
  const auto get_rank = [](NodeId id) { return std::pair(id.incarnation, id.slot); };
  std::vector<ReservationKey> keys;
  for (const Member& member : view.members) {
    if (member.host != context.options.address.host &&
        member.id.incarnation > admission.checked_epoch &&
        get_rank(member.id) < get_rank(admission.id)) {
      keys.push_back(member.reservation_key);
    }
  }
  keys = CO_TRY(co_await context.disk.select_host_keys(std::move(keys)));
  if (!keys.empty()) {
    co_return make_shared_initiator_error(*view.find_member_with_key(keys.front()));
  }
  co_return {};
}

}  // namespace rollfs
