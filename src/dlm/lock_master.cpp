#include "dlm/lock_master.h"

#include <algorithm>

#include "base/probe.h"

namespace rollfs {

void LockMaster::apply_view(const View* previous_view) {
  const bool has_departed_nodes = previous_view != nullptr && has_departures(*previous_view);
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    std::unique_ptr<Shard>& shard = shards_[index];
    const uint64_t epoch = router_.get_shard_epoch(index);
    const bool is_master = router_.get_master(index) == router_.get_self();
    if (shard && (!is_master || shard->epoch != epoch)) {
      for (const auto& resource : shard->resources) {
        remove_from_retained(*resource);
      }
      shard.reset();
    }
    if (is_master && !shard) {
      shard = create_shard(epoch);
    } else if (shard && has_departed_nodes) {
      remove_departed_nodes(*shard);
    }
  }
  trim_retained_values();
}

void LockMaster::handle_request(NodeId sender, const LockRequest& request) {
  Shard& shard = *shards_[get_shard_index(request.name)];
  LockResource& resource = open_resource(shard, request.name);
  resource.apply_request(sender, request);
  process_resource(shard, resource);
  trim_retained_values();
}

Result<> LockMaster::handle_release(NodeId sender, const LockRelease& release) {
  if (is_covering(release.mode, release.previous_mode) ||
      !is_covering(release.previous_mode, release.mode)) {
    return make_error(EPROTO, "lock release from mode {} to mode {} does not lower the mode",
                      static_cast<int>(release.previous_mode), static_cast<int>(release.mode));
  }
  Shard& shard = *shards_[get_shard_index(release.name)];
  LockResource& resource = open_resource(shard, release.name);
  resource.apply_release(sender, release);
  process_resource(shard, resource);
  trim_retained_values();
  return {};
}

Result<> LockMaster::handle_report(NodeId sender, uint64_t shard_epoch, const LockReport& report) {
  if (std::ranges::find(report.locks, LockMode::kNull, &ReportedLock::mode) != report.locks.end()) {
    return make_error(EPROTO, "lock report lists a lock in mode NL");
  }
  for (const ReportedLock& lock : report.locks) {
    if (Shard* shard = find_rebuilding_shard(get_shard_index(lock.name), shard_epoch, sender)) {
      open_resource(*shard, lock.name).apply_report(sender, lock);
    }
  }
  for (const ShardIndex index : report.completed_shards) {
    if (Shard* shard = find_rebuilding_shard(index, shard_epoch, sender)) {
      shard->unreported_nodes.erase(sender);
      if (shard->unreported_nodes.empty()) {
        finish_rebuild(*shard);
      }
    }
  }
  return {};
}

size_t LockMaster::get_resource_count() const {
  size_t resource_count = 0;
  for (const auto& shard : shards_) {
    resource_count += shard ? shard->resources.size() : 0;
  }
  return resource_count;
}

std::unique_ptr<LockMaster::Shard> LockMaster::create_shard(uint64_t epoch) const {
  auto shard = std::make_unique<Shard>();
  shard->epoch = epoch;
  const auto add_nodes = [&](const auto& entries) {
    for (const auto& entry : entries) {
      if (is_report_required(entry.id, epoch)) {
        shard->unreported_nodes.insert(entry.id);
      }
    }
  };
  add_nodes(router_.get_view().members);
  add_nodes(router_.get_view().recoveries);
  return shard;
}

bool LockMaster::has_departures(const View& previous_view) const {
  return std::ranges::any_of(previous_view.members,
                             [&](const Member& member) { return !router_.is_member(member.id); }) ||
         std::ranges::any_of(previous_view.recoveries, [&](const PendingRecovery& recovery) {
           return !router_.can_hold_locks(recovery.id);
         });
}

void LockMaster::remove_departed_nodes(Shard& shard) {
  for (auto entry = shard.resources.begin(); entry != shard.resources.end();) {
    LockResource& resource = **entry++;  // Erasure invalidates only the erased position.
    if (resource.remove_departed_nodes(router_)) {
      process_resource(shard, resource);
    }
  }
  const auto is_gone = [&](NodeId node) { return !router_.can_hold_locks(node); };
  if (erase_if(shard.unreported_nodes, is_gone) > 0 && shard.unreported_nodes.empty()) {
    count_probe("dlm.rebuild_finished_by_departure");
    finish_rebuild(shard);
  }
}

LockMaster::Shard* LockMaster::find_rebuilding_shard(ShardIndex shard_index, uint64_t epoch,
                                                     NodeId node) {
  Shard* shard = shards_[shard_index].get();
  const bool is_awaited =
      shard != nullptr && shard->epoch == epoch && shard->unreported_nodes.contains(node);
  return is_awaited ? shard : nullptr;
}

void LockMaster::finish_rebuild(Shard& shard) {
  shard.unreported_nodes = NodeSet();  // Frees the memory.
  // Processing a queue never leaves a used resource unused, except by denying a request that a
  // holder or another request blocks.
  for (const auto& resource : shard.resources) {
    resource->process_queue(router_);
  }
}

LockResource& LockMaster::open_resource(Shard& shard, LockName name) {
  auto entry = shard.resources.find(name);
  if (entry == shard.resources.end()) {
    entry = shard.resources.insert(std::make_unique<LockResource>(name)).first;
  }
  remove_from_retained(**entry);
  return **entry;
}

void LockMaster::process_resource(Shard& shard, LockResource& resource) {
  if (shard.unreported_nodes.empty()) {
    resource.process_queue(router_);
  }
  if (!resource.is_unused()) {
    return;
  }
  if (resource.has_value()) {
    retained_.push_back(resource);
    ++retained_count_;
  } else {
    shard.resources.erase(resource.get_name());
  }
}

void LockMaster::remove_from_retained(LockResource& resource) {
  if (resource.is_linked()) {
    resource.unlink();
    --retained_count_;
  }
}

void LockMaster::trim_retained_values() {
  while (retained_count_ > max_retained_value_count_) {
    const LockName name = retained_.front().get_name();
    remove_from_retained(retained_.front());
    shards_[get_shard_index(name)]->resources.erase(name);
  }
}

}  // namespace rollfs
