#include "dlm/lock_cluster.h"

#include <algorithm>

#include "base/saved_state.h"
#include "support/result_matchers.h"

namespace rollfs {

bool is_compatible_in_reference(LockMode first, LockMode second) {
  constexpr std::array<std::string_view, 6> kMatrix = {"111111", "111110", "111000",
                                                       "110100", "110000", "100000"};
  return kMatrix.at(static_cast<size_t>(first)).at(static_cast<size_t>(second)) == '1';
}

LockValue make_lock_value(uint64_t number) {
  Bytes bytes;
  append_packed(bytes, Le64(number));
  bytes.resize(number % 2 == 0 ? LockValue::kMaxSize : LockValue::kShortSize);
  return LockValue(bytes);
}

uint64_t parse_lock_value(const LockValue& value) { return ByteReader(value).read<Le64>(); }

LockNode::LockNode(LockCluster& cluster, NodeId id, const LockManagerOptions& options)
    : cluster_(cluster),
      id_(id),
      process_(cluster.get_simulator().add_process(fmt::format("{}.{}", id.slot, id.incarnation))),
      manager_(LockManager::create(process_.get_environment(), *this, id, options)),
      scope_(get_loop()) {}

void LockNode::send_deferred(NodeId receiver, Channel /*channel*/, ByteSpan message) {
  deferred_messages_[receiver].emplace_back(message.begin(), message.end());
}

void LockNode::flush_deferred_messages(NodeId receiver) {
  for (const Bytes& message : std::exchange(deferred_messages_[receiver], {})) {
    send(receiver, Channel::kLock, message);
  }
}

void LockNode::send(NodeId receiver, Channel channel, ByteSpan message) {
  flush_deferred_messages(receiver);
  EXPECT_EQ(channel, Channel::kLock);
  EXPECT_LE(message.size(), kMaxMessageSize);
  ASSERT_NE(view_->find_member(receiver), nullptr) << "a real transport discards this message";
  if (cluster_.message_observer_) {
    cluster_.message_observer_(message);
  }
  LockNode& target = cluster_.get_node(receiver);
  if (target.is_running()) {
    ++cluster_.messages_in_transit_;
    target.incoming_links_[id_].messages.emplace_back(message.begin(), message.end());
    target.scope_.spawn(target.deliver_message(id_));
  }
}

void LockNode::set_sender_blocked(NodeId sender, bool is_blocked) {
  Link& link = incoming_links_[sender];
  link.is_blocked = is_blocked;
  for (size_t index = 0; index < link.messages.size(); ++index) {
    scope_.spawn(deliver_message(sender));
  }
}

// Delivers the oldest message from `sender`, which need not be the one that started the task.
Task<> LockNode::deliver_message(NodeId sender) {
  co_await sleep_for(get_loop(),
                     1us * (1 + process_.get_environment().random.generate_below(1000)));
  Link& link = incoming_links_[sender];
  if (!link.is_blocked && !link.messages.empty()) {
    const Bytes message = std::move(link.messages.front());
    link.messages.pop_front();
    --cluster_.messages_in_transit_;
    EXPECT_OK(handler_(sender, message));
  }
}

std::optional<ProtocolVersion> LockNode::get_previous_version() const {
  return cluster_.previous_version_;
}

void LockNode::apply_view(std::shared_ptr<const View> view) {
  if (!view_ || view->epoch > view_->epoch) {
    view_ = std::move(view);
    manager_->apply_view(view_);
  }
}

void LockNode::restore_manager(const LockManagerOptions& options) {
  StateWriter writer(2);
  manager_->save_state(writer);
  manager_.reset();
  manager_ = LockManager::create(process_.get_environment(), *this, id_, options);
  StateReader reader(2, writer.take_state().value());
  manager_->restore_state(view_, reader);
  EXPECT_TRUE(reader.check_complete());
}

void LockNode::terminate() {
  manager_->stop();
  scope_.cancel_all();
  manager_.reset();
  for (const auto& [sender, link] : std::exchange(incoming_links_, {})) {
    cluster_.messages_in_transit_ -= link.messages.size();
  }
}

LockNode& LockCluster::add_member() {
  NodeId id{.slot = 0, .incarnation = next_view_.epoch};
  const auto has_slot = [&](const PendingRecovery& entry) { return entry.id.slot == id.slot; };
  while (next_view_.find_member_in_slot(id.slot) != nullptr ||
         std::ranges::any_of(next_view_.recoveries, has_slot)) {
    ++id.slot;
  }
  next_view_.members.insert(std::ranges::lower_bound(next_view_.members, id, {}, &Member::id),
                            Member{.id = id});
  LockNode& node = nodes_.emplace_back(*this, id, options_);
  nodes_by_id_[id] = &node;
  return node;
}

void LockCluster::remove_member(LockNode& node) {
  const SlotIndex slot = node.get_id().slot;
  const bool awaits_recovery = next_view_.find_recovery(node.get_id()) != nullptr;
  std::erase_if(next_view_.backups, [&](const BackupAssignment& assignment) {
    return assignment.backup == slot || (assignment.owner == slot && !awaits_recovery);
  });
  std::erase_if(next_view_.members,
                [&](const Member& member) { return member.id == node.get_id(); });
}

void LockCluster::evict_member(LockNode& node) {
  next_view_.recoveries.push_back({.id = node.get_id()});
  std::ranges::sort(next_view_.recoveries, {}, &PendingRecovery::id);
  remove_member(node);
}

void LockCluster::finish_recovery(NodeId id) {
  std::erase_if(next_view_.backups,
                [&](const BackupAssignment& entry) { return entry.owner == id.slot; });
  std::erase_if(next_view_.recoveries,
                [&](const PendingRecovery& entry) { return entry.id == id; });
}

void LockCluster::set_suspect(NodeId id, bool is_suspect) {
  std::ranges::find(next_view_.members, id, &Member::id)->is_suspect = is_suspect;
}

void LockCluster::set_backup(NodeId owner, NodeId backup, bool is_assigned) {
  std::erase_if(next_view_.backups, [&](const BackupAssignment& assignment) {
    return assignment.owner == owner.slot && assignment.backup == backup.slot;
  });
  if (is_assigned) {
    next_view_.backups.push_back({owner.slot, backup.slot, next_view_.epoch});
    std::ranges::sort(next_view_.backups);
  }
}

void LockCluster::assign_shard(size_t shard_index, NodeId master) {
  if (std::exchange(masters_.at(shard_index), master) != master) {
    next_view_.shards.at(shard_index) = {master.slot, next_view_.epoch};
  }
}

void LockCluster::distribute_shards(size_t max_master_count, bool is_rebalancing) {
  const size_t master_count = std::min(max_master_count, next_view_.members.size());
  for (size_t index = 0; index < kShardCount; ++index) {
    if (is_rebalancing || next_view_.find_member(masters_.at(index)) == nullptr) {
      assign_shard(index, next_view_.members[index % master_count].id);
    }
  }
}

std::shared_ptr<const View> LockCluster::commit_view() {
  auto view = std::make_shared<const View>(next_view_);
  ++next_view_.epoch;
  return view;
}

void LockCluster::publish_view() {
  const std::shared_ptr<const View> view = commit_view();
  for (LockNode& node : nodes_) {
    if (node.is_running() && view->find_member(node.get_id()) != nullptr) {
      node.apply_view(view);
    }
  }
}

}  // namespace rollfs
