#include "test_cluster.h"

#include <algorithm>
#include <numeric>

#include "membership/volume_state.h"
#include "sim_cluster/bad_sector_device.h"
#include "sim_disk/failing_device.h"
#include "support/result_matchers.h"

namespace rollfs {

TestCluster::TestCluster(const TestClusterOptions& options)
    : options_(options),
      simulator_(Simulator::create(options.seed)),
      disk_(*simulator_),
      tool_process_(simulator_->add_process("tool")),
      tool_disk_(disk_.open_device(tool_process_)),
      superblock_(plan_layout(tool_disk_->get_size(), tool_disk_->get_sector_size()).value()) {
  superblock_.volume_id = simulator_->get_random().generate_integer();
  superblock_.slot_count = options.slot_count;  // Only views and heartbeats are ever written.
  EXPECT_OK(run_tool(acquire_unused_disk(get_tool_environment(), *tool_disk_, std::nullopt)));
  EXPECT_OK(run_tool(write_initial_view(*tool_disk_, superblock_, {1, 0}, options.timeouts)));
  for (size_t index = 0; index < options.node_count; ++index) {
    const std::string host = fmt::format("node{}", index);
    nodes_.emplace_back(
        host, simulator_->add_process(host),
        MembershipOptions{
            .node_name = host, .address = {host, 7000}, .supported_versions = {{1, 0}}});
  }
}

TestCluster::~TestCluster() {
  if (testing::Test::HasFailure()) {
    fmt::print("seed {}, simulated time {} ms\n", options_.seed, get_time() / 1ms);
  }
}

MembershipContext TestCluster::create_tool_context(BlockDevice& disk) {
  const Address address{"tool", 7000};
  tool_messenger_ = Messenger::create(get_tool_environment(), superblock_.secret, address).value();
  return {get_tool_environment(), disk, superblock_, *tool_messenger_, {.address = address}, {}};
}

void TestCluster::start_node(size_t index) {
  TestNode& node = nodes_[index];
  node.tasks.cancel_all();
  destroy_incarnation(node);
  node.join_result.reset();
  node.leave_result.reset();
  node.is_leaving = false;
  node.tasks.spawn(run_node(index));
}

Task<> TestCluster::run_node(size_t index) {
  TestNode& node = nodes_[index];
  while (true) {
    node.is_fenced = false;
    node.join_result = co_await join_incarnation(index);
    while (*node.join_result && !node.is_fenced) {
      co_await node.fenced.wait();
    }
    if (!options_.rejoins) {
      co_return;
    }
    if (node.incarnation->membership) {
      node.options.previous_key = node.get_membership().get_reservation_key();
    }
    node.join_result.reset();
    destroy_incarnation(node);
    co_await sleep_for(node.process.get_environment().loop, 100ms);
  }
}

Task<Result<>> TestCluster::join_incarnation(size_t index) {
  TestNode& node = nodes_[index];
  const Environment environment = node.process.get_environment();
  node.incarnation = std::make_unique<TestIncarnation>();
  TestIncarnation& incarnation = *node.incarnation;
  incarnation.disk =
      CO_TRY(co_await open_block_device(environment, disk_.get_url(), {.label = node.host}));
  incarnation.disk = std::make_unique<FailingDevice>(environment, std::move(incarnation.disk),
                                                     node.disk_failure_percent);
  incarnation.disk = std::make_unique<BadSectorDevice>(std::move(incarnation.disk),
                                                       medium_error_offsets_, kErrorMedium);
  incarnation.messenger =
      CO_TRY(Messenger::create(environment, superblock_.secret, node.options.address));
  incarnation.membership.emplace(
      environment, *incarnation.disk, superblock_, *incarnation.messenger, node.options,
      MembershipCallbacks{
          .recover_slot = [this, index](SlotIndex slot) { return replay_slot(index, slot); },
          .on_view =
              [this, index](const auto& view) {
                check_view(index, view);
                apply_lock_view(nodes_[index], view);
              },
          .on_fenced =
              [&node](const Error& /*cause*/) {
                EXPECT_FALSE(std::exchange(node.is_fenced, true));
                node.fenced.notify_all();
              },
          .prepare_version_change = node.prepare_version_change});
  co_return co_await incarnation.membership->join();
}

void TestCluster::apply_lock_view(TestNode& node, const std::shared_ptr<const View>& view) const {
  if (!options_.locks) {
    return;
  }
  TestIncarnation& incarnation = *node.incarnation;
  if (!incarnation.locks) {
    const Environment environment = node.process.get_environment();
    incarnation.locks =
        LockManager::create(environment, *incarnation.messenger, node.get_id(), *options_.locks);
    incarnation.lock_users.emplace(environment.loop);
  }
  incarnation.locks->apply_view(view);
}

void TestCluster::start_leave(size_t index) { nodes_[index].tasks.spawn(run_leave(index)); }

Task<> TestCluster::run_leave(size_t index) {
  TestNode& node = nodes_[index];
  if (!node.is_joined() || std::exchange(node.is_leaving, true)) {
    co_return;
  }
  if (SlotOwner* owner = find_ownership(node)) {
    owner->is_log_empty = true;
  }
  node.leave_result = co_await node.get_membership().leave();
  destroy_incarnation(node);
}

void TestCluster::kill_node(size_t index, bool is_silent) {
  if (is_silent) {
    set_isolated(index, true);
  }
  nodes_[index].tasks.cancel_all();
  destroy_incarnation(nodes_[index]);
}

TestCluster::SlotOwner* TestCluster::find_ownership(const TestNode& node) {
  if (!node.incarnation || !node.incarnation->membership) {
    return nullptr;
  }
  const auto owner = slot_owners_.find(node.get_id().slot);
  return owner != slot_owners_.end() && owner->second.id == node.get_id() ? &owner->second
                                                                          : nullptr;
}

void TestCluster::destroy_incarnation(TestNode& node) {
  if (SlotOwner* owner = find_ownership(node)) {
    owner->final_lease_expiry = node.get_membership().get_lease_expiry();
  }
  node.incarnation.reset();
}

void TestCluster::set_isolated(size_t index, bool is_isolated) {
  for (size_t peer_index = 0; peer_index < nodes_.size(); ++peer_index) {
    if (peer_index != index) {
      set_link_blocked(index, peer_index, is_isolated);
      set_link_blocked(peer_index, index, is_isolated);
    }
  }
}

void TestCluster::set_link_blocked(size_t source_index, size_t target_index, bool is_blocked) {
  simulator_->set_link_blocked(nodes_[source_index].host, nodes_[target_index].host, is_blocked);
}

ReplayRecord& TestCluster::begin_replay(size_t replayer_index, SlotIndex slot) {
  if (const auto entry = slot_owners_.find(slot); entry != slot_owners_.end()) {
    const SlotOwner& owner = entry->second;
    TestNode& victim = nodes_[owner.node_index];
    const TimePoint expiry = find_ownership(victim) == &owner
                                 ? victim.get_membership().get_lease_expiry()
                                 : owner.final_lease_expiry;
    // A replayer that is fenced itself writes nothing.
    if (is_registered(nodes_[replayer_index].get_membership().get_reservation_key())) {
      EXPECT_FALSE(is_registered(owner.key) ||
                   victim.process.get_environment().loop.get_time() < expiry)
          << "replay of slot " << slot << " while its owner has a key or a lease";
    }
  }
  const ReservationKey key = nodes_[replayer_index].get_membership().get_reservation_key();
  for (const ReplayRecord& replay : replays_) {
    EXPECT_FALSE(replay.slot == slot && !replay.is_finished && is_registered(replay.key) &&
                 is_registered(key))
        << "two replayers of slot " << slot;
  }
  return replays_.emplace_back(slot, replayer_index, key, get_time());
}

Task<Result<>> TestCluster::replay_slot(size_t replayer_index, SlotIndex slot) {
  if (replay_error_ != 0) {
    co_return make_error(replay_error_, "injected replay error");
  }
  ReplayRecord& replay = begin_replay(replayer_index, slot);
  co_await sleep_for(nodes_[replayer_index].process.get_environment().loop, replay_duration_);
  if (!is_registered(replay.key)) {
    co_return make_error(kErrorFenced);
  }
  replay.is_finished = true;
  slot_owners_[slot].is_log_empty = true;
  co_return {};
}

void TestCluster::check_view(size_t index, const std::shared_ptr<const View>& view) {
  const TestNode& node = nodes_[index];
  const NodeId id = node.get_id();
  EXPECT_FALSE(node.is_fenced);
  EXPECT_NE(view->find_member(id), nullptr);
  const auto [first_view, is_first] = views_.try_emplace(view->epoch, view);
  EXPECT_TRUE(*first_view->second == *view) << "two views with epoch " << view->epoch;
  if (is_first) {
    for (const BackupAssignment& assignment : view->backups) {
      for (auto earlier = views_.lower_bound(assignment.epoch); earlier != first_view; ++earlier) {
        EXPECT_EQ(std::ranges::count(earlier->second->backups, assignment), 1)
            << "view " << earlier->first << " interrupts a backup of slot " << assignment.owner;
      }
    }
    // Whoever is in neither list has an empty log and cannot write.
    for (const auto& [slot, owner] : slot_owners_) {
      if (owner.id.incarnation != 0 && owner.id.incarnation <= view->epoch &&
          view->find_member(owner.id) == nullptr && view->find_recovery(owner.id) == nullptr) {
        EXPECT_TRUE(owner.is_log_empty) << "slot " << slot << " is free but was not replayed";
        EXPECT_TRUE(owner.key == view->writer_key || !is_registered(owner.key))
            << "slot " << slot << " is free but its owner can write";
      }
    }
  }
  // A node that is fenced by now, and has never had a lease, leaves the log as it is.
  SlotOwner& owner = slot_owners_[id.slot];
  const ReservationKey key = node.get_membership().get_reservation_key();
  if (owner.id < id && is_registered(key)) {
    owner = {.node_index = index, .id = id, .key = key};
  }
}

Result<> TestCluster::join_node(size_t index) {
  start_node(index);
  wait_until([&] { return nodes_[index].join_result.has_value(); }, 200s);
  return nodes_[index].join_result.value_or(make_error(EINPROGRESS));
}

Result<> TestCluster::leave_node(size_t index) {
  start_leave(index);
  wait_until([&] { return nodes_[index].leave_result.has_value(); }, 200s);
  return nodes_[index].leave_result.value_or(make_error(EINPROGRESS));
}

Result<> TestCluster::join_all() {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    TRY(join_node(index));
  }
  run_for(1s);
  return {};
}

bool TestCluster::wait_until(const std::function<bool()>& condition, Duration timeout) {
  for (const Duration deadline = get_time() + timeout; !condition(); run_for(10ms)) {
    if (get_time() >= deadline) {
      return false;
    }
  }
  return true;
}

bool TestCluster::wait_for_members(const std::vector<size_t>& indexes, Duration timeout) {
  const auto has_converged = [&](size_t index) {
    if (!nodes_[index].is_joined()) {
      return false;
    }
    const View& view = get_view(index);
    return view.epoch == get_view(indexes.front()).epoch && view.recoveries.empty() &&
           view.members.size() == indexes.size() &&
           view.find_member(view.coordinator)->reservation_key == view.writer_key;
  };
  return wait_until([&] { return std::ranges::all_of(indexes, has_converged); }, timeout);
}

View TestCluster::read_view() {
  return run_tool(read_current_view(*tool_disk_, superblock_)).value();
}

std::vector<size_t> TestCluster::get_all_indexes() const {
  std::vector<size_t> indexes(nodes_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

bool TestCluster::is_registered(ReservationKey key) const {
  return std::ranges::count(disk_.get_registered_keys(), key) > 0;
}

}  // namespace rollfs
