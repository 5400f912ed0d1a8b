#include "fs/open_files/permission_exchange.h"

#include <sys/stat.h>

#include "base/probe.h"
#include "dlm/lock_table.h"
#include "fs/request_waits.h"

namespace rollfs {

bool PermissionExchange::needs_publication(const Permissions& before, const Permissions& after) {
  return !before.has_same_ownership(after) ||
         ((before.mode ^ after.mode) & (S_ISUID | S_ISGID | S_ISVTX)) != 0;
}

Task<Result<>> PermissionExchange::publish_change(LockedInode& inode, Attributes attributes) {
  if (references_.is_only_holder(attributes.id)) {
    co_return {};
  }
  CO_TRY(co_await volume_.log.commit());
  inode.guard.downgrade(LockMode::kProtectedRead);
  // Other nodes can read the change while the call waits, so this kernel must not hide it.
  volume_.kernel_cache.invalidate_attributes(attributes.id);
  WatcherList holders = co_await list_other_holders(attributes.id);
  co_await client_.send_request(PermissionUpdate{attributes, inode->get_version()},
                                std::move(holders));
  co_return {};
}

// The EX grant of the inode lock has made each node register its implied open lock. The root has no
// open lock.
Task<WatcherList> PermissionExchange::list_other_holders(InodeId id) {
  const auto holders = std::make_shared<std::vector<NodeId>>();
  for (uint64_t epoch = 0; holders->empty() && id != kRootInode &&
                           std::exchange(epoch, volume_.view->epoch) != volume_.view->epoch;) {
    const NodeId master = find_master(id);
    *holders = master == get_self() ? list_holders(id)
                                    : (co_await client_.query_master(master, HolderQuery{id}))
                                          .value_or(std::vector<NodeId>());
  }
  if (std::ranges::count(*holders, get_self()) == 0) {
    count_probe("fs.permissions_broadcast");
    *holders = volume_.view->get_member_ids();
  }
  std::erase(*holders, get_self());
  co_return holders;
}

std::vector<NodeId> PermissionExchange::list_holders(InodeId id) const {
  const LockInspection lock =
      volume_.locks.inspect_lock(make_lock_name(LockType::kOpen, id.number));
  if (find_master(id) != get_self() || !lock.unreported_nodes.empty()) {
    return {};
  }
  const auto nodes = std::views::keys(lock.holders);
  return {nodes.begin(), nodes.end()};
}

NodeId PermissionExchange::find_master(InodeId id) const {
  const View& view = *volume_.view;
  const ShardIndex shard = get_shard_index(make_lock_name(LockType::kOpen, id.number));
  return view.find_member_in_slot(view.shards.at(shard).master)->id;
}

void PermissionExchange::answer_query(NodeId sender, uint64_t request_id,
                                      const HolderQuery& query) {
  transport_.send(sender, Channel::kOpenFile,
                  encode_open_file_message({volume_.view->active_version, request_id,
                                            HolderList{list_holders(query.file)}}));
}

void PermissionExchange::accept_update(NodeId sender, uint64_t request_id,
                                       const PermissionUpdate& update) {
  if (unanswered_request_ids_.insert(request_id).second) {
    answers_.spawn_inline(answer_update(sender, request_id, update));
  }
}

Task<> PermissionExchange::answer_update(NodeId sender, uint64_t request_id,
                                         PermissionUpdate update) {
  if (const InodeId id = update.attributes.id; references_.find(id.number) == id) {
    const WaitLedger::Entry obligation = add_obligation(volume_, kWatcherRequestType, id);
    co_await volume_.kernel_cache.update_permissions(update.attributes, update.version);
  }
  unanswered_request_ids_.erase(request_id);
  transport_.send(
      sender, Channel::kOpenFile,
      encode_open_file_message({volume_.view->active_version, request_id, WatcherReply::kOpen}));
}

}  // namespace rollfs
