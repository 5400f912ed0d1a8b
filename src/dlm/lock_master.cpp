#include "dlm/lock_master.h"

#include <algorithm>

#include "base/probe.h"
#include "dlm/lock_report.h"
#include "dlm/lock_wildcard.h"
#include "rpc/protocol_version.h"

namespace rollfs {

void LockMaster::apply_view(const View* previous_view) {
  const bool has_departed_nodes = previous_view != nullptr && has_departures(*previous_view);
  if (previous_view != nullptr) {
    report_for_unreachable_nodes(*previous_view);
  }
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    std::unique_ptr<Shard>& shard = shards_[index];
    const uint64_t epoch = router_.get_shard_epoch(index);
    const bool is_master = router_.get_master(index) == router_.get_self();
    if (shard && (!is_master || shard->epoch != epoch)) {
      for (const auto& resource : shard->resources) {
        remove_from_retained(*resource);
      }
      resource_count_ -= shard->resources.size();
      shard.reset();
    }
    if (is_master && !shard) {
      shard = create_shard(epoch);
    } else if (shard && has_departed_nodes) {
      shard->has_departed_nodes = true;
    }
  }
  if (has_departed_nodes) {
    schedule_view_notices();
    sweep_task_.cancel_all();
    sweep_task_.spawn(sweep_shards());
  }
  trim_retained_values();
}

void LockMaster::schedule_view_notices() {
  if (sparse_type_) {
    router_.schedule_view_notices();
  }
}

void LockMaster::discard_values() {
  trim_retained_values(0);
  for (const std::unique_ptr<Shard>& shard : shards_) {
    if (shard) {
      std::ranges::for_each(shard->resources, &LockResource::discard_value);
    }
  }
}

void LockMaster::handle_request(NodeId sender, const LockRequest& request) {
  Shard& shard = open_shard(get_shard_index(request.name));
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
  Shard& shard = open_shard(get_shard_index(release.name));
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
  const bool is_proxy = report.represented_node != NodeId{};
  const NodeId node = is_proxy ? report.represented_node : sender;
  for (const ReportedLock& lock : report.locks) {
    Shard* shard = find_rebuilding_shard(get_shard_index(lock.name), shard_epoch, node, is_proxy);
    if (shard != nullptr && is_proxy) {
      shard->represented_nodes.insert(node);
      open_resource(*shard, lock.name).apply_proxy_report(node, lock.mode);
    } else if (shard != nullptr) {
      open_resource(*shard, lock.name).apply_report(node, lock);
    }
  }
  for (const ShardIndex index : report.completed_shards) {
    if (Shard* shard = find_rebuilding_shard(index, shard_epoch, node, is_proxy)) {
      complete_report(*shard, node, is_proxy);
    }
  }
  return {};
}

LockInspection LockMaster::inspect_lock(LockName name) const {
  const std::unique_ptr<Shard>& shard = shards_[get_shard_index(name)];
  if (!shard) {
    return {};
  }
  LockInspection inspection{
      .unreported_nodes = {shard->unreported_nodes.begin(), shard->unreported_nodes.end()}};
  if (const auto resource = shard->resources.find(name); resource != shard->resources.end()) {
    inspection.holders = (*resource)->list_holders();
  }
  return inspection;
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

// This node has the modes of every holder in the shards that it loses. They are an upper bound
// unless a view that it has skipped gave the shard to another master first.
void LockMaster::report_for_unreachable_nodes(const View& previous_view) {
  std::vector<ShardIndex> lost_shards;
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    if (shards_[index] && router_.get_shard_epoch(index) == previous_view.epoch + 1) {
      lost_shards.push_back(index);
    }
  }
  const auto report_for_node = [&](NodeId node) {
    std::vector<ShardIndex> indexes = lost_shards;
    std::erase_if(
        indexes, [&](ShardIndex index) { return shards_[index]->unreported_nodes.contains(node); });
    send_lock_reports(router_, node, indexes, [&](ShardIndex index) {
      std::vector<ReportedLock> locks;
      for (const auto& resource : shards_[index]->resources) {
        if (const LockMode mode = resource->get_held_mode(node); mode != LockMode::kNull) {
          locks.push_back({resource->get_name(), mode});
        }
      }
      return locks;
    });
  };
  for (const Member& member : router_.get_view().members) {
    if (member.is_suspect && member.id != router_.get_self()) {
      report_for_node(member.id);
    }
  }
  for (const PendingRecovery& recovery : router_.get_view().recoveries) {
    report_for_node(recovery.id);
  }
}

LockMaster::Shard& LockMaster::open_shard(ShardIndex shard_index) {
  Shard& shard = *shards_[shard_index];
  if (std::exchange(shard.has_departed_nodes, false)) {
    remove_departed_nodes(shard);
  }
  return shard;
}

// Yields between shards, so that a departure does not stop the event loop for all resources.
Task<> LockMaster::sweep_shards() {
  constexpr size_t kBatchSize = 2048;
  size_t resource_count = 0;
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    if (shards_[index] && shards_[index]->has_departed_nodes) {
      resource_count += open_shard(index).resources.size();
      trim_retained_values();
    }
    if (resource_count >= kBatchSize) {
      resource_count = 0;
      co_await yield_to_loop();
    }
  }
}

void LockMaster::remove_departed_nodes(Shard& shard) {
  for (auto entry = shard.resources.begin(); entry != shard.resources.end();) {
    LockResource& resource = **entry++;  // Erasure invalidates only the erased position.
    if (resource.remove_departed_nodes(router_)) {
      process_resource(shard, resource);
    }
  }
  const auto has_departed = [&](NodeId node) { return !router_.can_hold_locks(node); };
  if (erase_if(shard.represented_nodes, has_departed) > 0) {
    process_sparse_locks(shard);
  }
  if (erase_if(shard.unreported_nodes, has_departed) > 0 && shard.unreported_nodes.empty()) {
    count_probe("dlm.rebuild_finished_by_departure");
    finish_rebuild(shard);
  }
}

LockMaster::Shard* LockMaster::find_rebuilding_shard(ShardIndex shard_index, uint64_t epoch,
                                                     NodeId node, bool is_proxy) {
  if (!shards_[shard_index] || shards_[shard_index]->epoch != epoch) {
    return nullptr;
  }
  Shard& shard = open_shard(shard_index);
  const bool is_awaited = shard.unreported_nodes.contains(node) ||
                          (!is_proxy && shard.represented_nodes.contains(node));
  return is_awaited ? &shard : nullptr;
}

void LockMaster::complete_report(Shard& shard, NodeId node, bool is_proxy) {
  if (is_proxy) {
    count_probe("dlm.proxy_report_used");
  } else if (shard.represented_nodes.erase(node) > 0) {
    count_probe("dlm.proxy_report_replaced");
    for (auto entry = shard.resources.begin(); entry != shard.resources.end();) {
      LockResource& resource = **entry++;
      if (resource.confirm_holder(node)) {
        process_resource(shard, resource);
      }
    }
    process_sparse_locks(shard);
  }
  if (shard.unreported_nodes.erase(node) > 0 && shard.unreported_nodes.empty()) {
    finish_rebuild(shard);
  }
}

void LockMaster::finish_rebuild(Shard& shard) {
  shard.unreported_nodes = NodeSet();  // Frees the memory.
  // Processing a queue never leaves a used resource unused, except by denying a request that a
  // holder or another request blocks.
  for (const auto& resource : shard.resources) {
    resource->tighten_proxy_modes();
    if (can_grant(shard, resource->get_name())) {
      resource->process_queue(router_, shard.resources);
    }
  }
}

bool LockMaster::can_grant(const Shard& shard, LockName name) const {
  return shard.unreported_nodes.empty() &&
         (shard.represented_nodes.empty() || name.type != sparse_type_ ||
          !shard.resources.contains(get_wildcard_name(get_shard_index(name))));
}

void LockMaster::process_sparse_locks(Shard& shard) {
  for (auto entry = shard.resources.begin(); entry != shard.resources.end();) {
    if (LockResource& resource = **entry++; resource.get_name().type == sparse_type_) {
      remove_from_retained(resource);
      process_resource(shard, resource);
    }
  }
}

LockResource& LockMaster::open_resource(Shard& shard, LockName name) {
  auto entry = shard.resources.find(name);
  if (entry == shard.resources.end()) {
    entry = shard.resources.insert(std::make_unique<LockResource>(name)).first;
    ++resource_count_;
  }
  remove_from_retained(**entry);
  return **entry;
}

void LockMaster::process_resource(Shard& shard, LockResource& resource) {
  if (can_grant(shard, resource.get_name())) {
    resource.process_queue(router_, shard.resources);
  }
  retain_or_erase_if_unused(shard, resource);
}

void LockMaster::retain_or_erase_if_unused(Shard& shard, LockResource& resource) {
  if (!resource.is_unused()) {
    return;
  }
  if (resource.has_value()) {
    retained_.push_back(resource);
    ++retained_count_;
  } else {
    resource_count_ -= shard.resources.erase(resource.get_name());
  }
}

void LockMaster::remove_from_retained(LockResource& resource) {
  if (resource.is_linked()) {
    resource.unlink();
    --retained_count_;
  }
}

void LockMaster::trim_retained_values(size_t max_count) {
  while (retained_count_ > max_count) {
    const LockName name = retained_.front().get_name();
    remove_from_retained(retained_.front());
    resource_count_ -= shards_[get_shard_index(name)]->resources.erase(name);
  }
}

void LockMaster::save_state(StateWriter& writer) const {
  for (const auto& shard : shards_) {
    if (shard) {
      writer.write(shard->unreported_nodes, shard->represented_nodes, shard->has_departed_nodes);
      writer.write_count(shard->resources.size());
      prefetch_entries(shard->resources);
      for (const auto& resource : shard->resources) {
        writer.write(resource->get_name());
        resource->save_state(writer);
      }
    }
  }
}

void LockMaster::restore_state(StateReader& reader) {
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    if (router_.get_master(index) != router_.get_self()) {
      continue;
    }
    Shard& shard = *(shards_[index] = std::make_unique<Shard>(router_.get_shard_epoch(index)));
    reader.read_into(shard.unreported_nodes, shard.represented_nodes, shard.has_departed_nodes);
    for (size_t count = reader.read_count(); count > 0; --count) {
      const auto name = reader.read<LockName>();
      if (!reader.require(get_shard_index(name) == index, "a lock is in another shard")) {
        return;
      }
      LockResource& resource = open_resource(shard, name);
      resource.restore_state(reader);
      retain_or_erase_if_unused(shard, resource);
    }
  }
  schedule_view_notices();
  sweep_task_.spawn(sweep_shards());
}

}  // namespace rollfs
