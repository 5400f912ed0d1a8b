#include "membership/initiator_check.h"

namespace rollfs {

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
      co_return make_error(EADDRINUSE,
                           "node {} at {} has the same initiator name or NVMe host identifier as "
                           "this host, so the disk could not fence one without the other",
                           member.node_name, member.host);
    }
  }
  co_return {};
}

}  // namespace rollfs
