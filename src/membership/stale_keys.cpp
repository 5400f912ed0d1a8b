#include "membership/stale_keys.h"

#include <algorithm>
#include <set>

#include "membership/fencing.h"

namespace rollfs {

Task<Result<>> preempt_unlisted_keys(MembershipContext& context, std::vector<Member> members,
                                     std::vector<PendingRecovery> victims) {
  const std::vector<ReservationKey> registered_keys = CO_TRY(co_await context.disk.read_keys());
  std::set<ReservationKey> keys(registered_keys.begin(), registered_keys.end());
  for (const Member& member : members) {
    keys.erase(member.reservation_key);
  }
  // Even if it is gone: an interrupted preemption may not have aborted its commands.
  for (const PendingRecovery& victim : victims) {
    keys.insert(victim.reservation_key);
  }
  co_return co_await preempt_keys(context.loop, context.disk, context.key,
                                  std::vector(keys.begin(), keys.end()));
}

std::vector<NodeId> list_possible_predecessors(const View& view, const HeartbeatMonitor& monitor,
                                               NodeId own_id, uint64_t epoch) {
  std::vector<NodeId> ids = view.get_member_ids();
  std::erase_if(ids, [&](NodeId id) {
    const Heartbeat* heartbeat = monitor.find_heartbeat(id);
    return id == own_id || id.incarnation > epoch ||
           (heartbeat != nullptr && heartbeat->view_epoch >= epoch);
  });
  return ids;
}

Task<Result<>> fence_deposed_holders(MembershipContext& context, LocalMember& member) {
  while (true) {
    View view = *member.select_newer_view(CO_TRY(co_await context.store.read_view_as_holder()));
    const std::vector<ReservationKey> keys = CO_TRY(co_await context.disk.read_keys());
    const std::set<ReservationKey> registered_keys(keys.begin(), keys.end());
    uint64_t epoch = 0;
    std::erase_if(view.members, [&](const Member& entry) {
      const bool is_preempted = !registered_keys.contains(entry.reservation_key);
      epoch = std::max(epoch, is_preempted ? entry.id.incarnation : 0);
      return is_preempted;
    });
    if (epoch == 0) {
      co_return {};  // The previous holder has removed itself, and writes no more.
    }
    std::vector<NodeId> ids = view.get_member_ids();
    std::erase(ids, member.get_id());
    CO_TRY(co_await member.observe_members(std::move(ids)));
    bool is_decided = true;
    const std::vector<LinkFailure> link_failures = context.messenger.get_link_failures();
    for (const NodeId id :
         list_possible_predecessors(view, context.monitor, member.get_id(), epoch)) {
      context.messenger.probe_peer(id);
      if (find_eviction_cause(member.get_health(id, link_failures), view.timeouts)) {
        std::erase_if(view.members, [&](const Member& entry) { return entry.id == id; });
      } else {
        is_decided = false;
      }
    }
    CO_TRY(co_await preempt_unlisted_keys(context, std::move(view.members)));
    if (is_decided) {
      co_return {};
    }
    member.publish_epoch(view.epoch);  // A live member confirms it in its next heartbeat.
    co_await sleep_for(context.loop, view.timeouts.heartbeat_interval / 2);
  }
}

}  // namespace rollfs
