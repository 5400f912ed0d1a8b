// Random lock traffic during joins, leaves, deaths and skipped views, checked against a model.
#include <cstdlib>
#include <set>

#include "base/probe.h"
#include "base/scope_exit.h"
#include "dlm/lock_cluster.h"
#include "dlm/lock_ranges.h"
#include "support/result_matchers.h"
#include "support/seed_selection.h"

namespace rollfs {
namespace {

constexpr uint8_t kLockType = 1;
constexpr uint8_t kRangeType = 2;
constexpr size_t kLockCount = 5;
constexpr size_t kWorkersPerNode = 3;
constexpr size_t kOperationsPerWorker = 40;

// What the users of the locks rely on. It knows nothing about messages or views.
class LockModel {
 public:
  explicit LockModel(bool is_value_loss_allowed) : is_value_loss_allowed_(is_value_loss_allowed) {}

  void add_guard(NodeId node, uint64_t number, LockGuard& guard) {
    Lock& lock = locks_.at(number);
    const LockMode mode = guard.get_mode();
    for (const auto& [other_node, use] : lock.uses) {
      for (const LockMode other_mode : other_node == node ? use.guard_modes : use.cached_modes) {
        check_condition(is_compatible_in_reference(mode, other_mode), "mutual exclusion", number);
      }
    }
    lock.uses[node].guard_modes.insert(mode);
    if (!lock.uses[node].cached_modes.contains(mode)) {
      lock.uses[node].cached_modes.insert(mode);
    }
    if (mode >= kPr) {
      const uint64_t value = parse_lock_value(guard.get_value());
      check_condition(value == lock.last_value || (value == 0 && is_value_loss_allowed_),
                      "value freshness", number);
    }
    if (mode >= kPw) {
      guard.set_value(make_lock_value(++lock.last_value));
    }
  }

  void remove_guard(NodeId node, uint64_t number, LockMode mode) {
    std::multiset<LockMode>& modes = locks_.at(number).uses[node].guard_modes;
    modes.erase(modes.find(mode));
  }

  void begin_hook(NodeId node, uint64_t number, LockMode target_mode) {
    Use& use = locks_.at(number).uses[node];
    check_condition(!std::exchange(use.is_hook_running, true), "one hook at a time", number);
    check_guards(use, number, target_mode);
  }

  void end_hook(NodeId node, uint64_t number, LockMode target_mode) {
    Use& use = locks_.at(number).uses[node];
    use.is_hook_running = false;
    check_guards(use, number, target_mode);
    std::erase_if(use.cached_modes, [&](LockMode mode) { return !is_covering(target_mode, mode); });
  }

  void check_nothing_cached(NodeId node) {
    for (uint64_t number = 0; number < kLockCount; ++number) {
      const auto& modes = locks_.at(number).uses[node].cached_modes;
      check_condition(modes.size() == modes.count(kNl), "release_all", number);
    }
  }

  // The log of `node` has been replayed.
  void remove_node(NodeId node) {
    for (Lock& lock : locks_) {
      lock.uses.erase(node);
    }
  }

  void check_condition(bool condition, std::string_view rule, uint64_t number) {
    if (!condition && violation_.empty()) {
      violation_ = fmt::format("{} violated on lock {}", rule, number);
    }
  }
  [[nodiscard]] const std::string& get_violation() const { return violation_; }

 private:
  struct Use {
    std::multiset<LockMode> guard_modes;
    // The modes under which the node has cached data that no hook has written back yet.
    std::multiset<LockMode> cached_modes;
    bool is_hook_running = false;
  };
  struct Lock {
    std::map<NodeId, Use> uses;
    uint64_t last_value = 0;
  };

  void check_guards(const Use& use, uint64_t number, LockMode target_mode) {
    for (const LockMode mode : use.guard_modes) {
      check_condition(is_covering(target_mode, mode), "guards during a hook", number);
    }
  }

  bool is_value_loss_allowed_;
  std::array<Lock, kLockCount> locks_;
  std::string violation_;
};

// The workers and the hooks of one node. Locks are taken in ascending order.
class RandomUser final : public LockHooks {
 public:
  RandomUser(LockNode& node, LockModel& model, bool has_all_modes, bool has_ranges)
      : node_(node), model_(model), has_all_modes_(has_all_modes), has_ranges_(has_ranges) {
    node.get_manager().get_ranges().set_min_quiet_duration(10us);
    node.get_manager().set_hooks(kLockType, *this);
    for (size_t index = 0; index < kWorkersPerNode; ++index) {
      node.get_scope().spawn(run_worker());
    }
  }

  Task<Result<>> prepare_downconversion(LockName name, LockMode /*granted_mode*/,
                                        LockMode target_mode, LockValue& /*value*/) override {
    model_.begin_hook(node_.get_id(), name.number, target_mode);
    if (generate_below(3) == 0) {
      co_await sleep_randomly(2ms);
    }
    // After release_all() only a late, unused grant runs a hook, which has nothing to write back.
    if (generate_below(8) == 0 && !has_released_all_ && !has_ranges_) {
      CO_TRY(co_await use_lock(name.number + 1));
    }
    model_.end_hook(node_.get_id(), name.number, target_mode);
    co_return {};
  }

  void start_leave() {
    if (!std::exchange(is_leaving_, true)) {
      node_.get_scope().spawn(release_locks());
    }
  }
  [[nodiscard]] bool has_released_all() const { return has_released_all_; }
  LockNode& get_node() { return node_; }
  [[nodiscard]] bool has_workers() const { return worker_count_ > 0 && node_.is_running(); }

 private:
  uint64_t generate_below(uint64_t limit) {
    return node_.get_process().get_environment().random.generate_below(limit);
  }
  Suspension sleep_randomly(Duration limit) {
    return sleep_for(node_.get_loop(), Duration(generate_below(limit.count())));
  }
  LockMode generate_mode() {
    if (has_ranges_ && generate_below(8) != 0) {
      return kPr;
    }
    if (has_all_modes_) {
      return kAllModes.at(generate_below(kAllModes.size()));
    }
    return generate_below(2) == 0 ? kPr : kEx;
  }

  // Holds a random lock with at least `first_number` for a while, and possibly later ones too.
  Task<Result<>> use_lock(uint64_t first_number) {
    if (first_number == kLockCount) {
      co_return {};
    }
    const LockName name{kLockType, first_number + generate_below(kLockCount - first_number)};
    const auto queueing = static_cast<LockQueueing>(generate_below(2) * generate_below(3));
    Result<LockGuard> guard = co_await node_.get_manager().acquire(name, generate_mode(), queueing);
    if (!guard) {
      model_.check_condition(guard.error().code == EAGAIN && queueing == LockQueueing::kTry,
                             "success of acquire", name.number);
      co_return {};
    }
    model_.add_guard(node_.get_id(), name.number, *guard);
    const ScopeExit remove_guard(
        [&] { model_.remove_guard(node_.get_id(), name.number, guard->get_mode()); });
    if (generate_below(4) == 0) {
      node_.get_manager().release_when_idle(name);
    }
    if (guard->get_mode() == kEx && generate_below(4) == 0) {
      model_.remove_guard(node_.get_id(), name.number, kEx);
      guard->downgrade(kPr);
      model_.add_guard(node_.get_id(), name.number, *guard);
    }
    if (generate_below(2) == 0) {
      co_await sleep_randomly(1ms);
    }
    co_return generate_below(4) == 0 ? co_await use_lock(name.number + 1) : Result<>();
  }

  Task<> run_worker() {
    for (size_t index = 0; index < kOperationsPerWorker && !is_leaving_; ++index) {
      co_await sleep_randomly(3ms);
      if (generate_below(10) == 0) {
        node_.get_manager().prefetch({kLockType, generate_below(kLockCount)}, generate_mode());
      }
      if (has_ranges_) {
        node_.get_manager().get_ranges().request_range(0);
      }
      if (index % 8 == 7) {
        node_.get_manager().try_downconvert({kLockType, index / 8 % kLockCount}, kPr);
      }
      const Duration timeout = generate_below(5) == 0 ? 1us * generate_below(3000) : Duration(1h);
      const Result<> result = co_await run_with_timeout(node_.get_loop(), timeout, use_lock(0));
      EXPECT_TRUE(result || result.error().code == ETIMEDOUT);
    }
    --worker_count_;
    worker_finished_.notify_all();
  }

  Task<> release_locks() {
    while (worker_count_ > 0) {
      co_await worker_finished_.wait();
    }
    EXPECT_OK(co_await node_.get_manager().release_all());
    model_.check_nothing_cached(node_.get_id());
    has_released_all_ = true;
  }

  LockNode& node_;
  LockModel& model_;
  bool has_all_modes_;
  bool has_ranges_;
  size_t worker_count_ = kWorkersPerNode;
  WaitQueue worker_finished_;
  bool is_leaving_ = false;
  bool has_released_all_ = false;
};

struct ScenarioOptions {
  uint64_t seed = 0;
  bool has_faults = true;
  bool has_bounds = false;
  bool has_ranges = false;
  // A planted coordinator bug: an evicted node skips View::recoveries.
  bool is_recovery_skipped = false;
};

LockManagerOptions choose_manager_options(const ScenarioOptions& scenario) {
  const uint64_t seed = scenario.seed;
  LockManagerOptions options{
      .max_cached_lock_count = 1 + (seed % 7),
      .mirror_scope = seed % 3 == 0 ? MirrorScope::kAllShards : MirrorScope::kMasteredShards};
  if (scenario.has_bounds) {
    options.mirror_scope = MirrorScope::kRecentLocks;
    options.bound_period = 250us * (1 << (seed % 9));
    options.max_bounded_lock_count = seed % 11 == 0 ? 2 : options.max_bounded_lock_count;
    options.transient_types.assign(seed % 5 == 0 ? 1 : 0, kLockType);
  }
  if (scenario.has_ranges) {
    options.range_type = kRangeType;
    options.range_member_types = {kLockType};
  }
  return options;
}

class RandomScenario {
 public:
  // Without faults no value may be lost, unless a PW holder cancels a conversion.
  explicit RandomScenario(ScenarioOptions options)
      : options_(options),
        has_all_modes_(options.seed % 2 == 0 && !options.has_ranges),
        model_(options.has_faults || has_all_modes_),
        cluster_(options.seed, choose_manager_options(options)) {}

  // Returns the first violation, or an empty string.
  std::string run_scenario() {
    for (size_t count = 2 + generate_below(4); count > 0; --count) {
      add_member();
    }
    for (size_t count = generate_below(20); count > 0; --count) {
      change_backup(choose_member());
    }
    publish_view();
    for (size_t step = 0; options_.has_faults && step < 65; ++step) {
      get_simulator().run_for(1us * generate_below(20'000));
      inject_fault();
    }
    while (!cluster_.get_next_view().recoveries.empty()) {
      finish_recovery();
    }
    publish_view();
    const auto is_finished = [&] { return std::ranges::none_of(users_, &RandomUser::has_workers); };
    model_.check_condition(get_simulator().run_until(is_finished, 60s), "liveness", 0);
    release_all_locks();
    return model_.get_violation();
  }

  Simulator& get_simulator() { return cluster_.get_simulator(); }

 private:
  uint64_t generate_below(uint64_t limit) {
    return get_simulator().get_random().generate_below(limit);
  }

  LockNode& choose_member() {
    const std::vector<Member>& members = cluster_.get_next_view().members;
    return cluster_.get_node(members[generate_below(members.size())].id);
  }

  void add_member() { joining_nodes_.push_back(&cluster_.add_member()); }

  void inject_fault() {
    const size_t member_count = cluster_.get_next_view().members.size();
    LockNode& node = choose_member();
    switch (generate_below(13)) {
      case 0:
        add_member();
        break;
      case 1:
        if (member_count > 2) {
          evict_member(node);
        }
        break;
      case 2:
        std::ranges::find(users_, &node, [](RandomUser& user) {
          return &user.get_node();
        })->start_leave();
        break;
      case 3:
      case 4:
        finish_recovery();
        break;
      case 5:
        node.get_scope().spawn(block_sender(node, choose_member().get_id(), generate_delay()));
        break;
      case 6:
      case 7:
        change_backup(node);
        break;
      case 8:
      case 9:
        suspect_member(node);
        if (options_.has_bounds) {
          isolate_with_master(node);
        }
        break;
      case 10:
        cluster_.set_suspect(node.get_id(), false);
        break;
      default:
        cluster_.assign_shard(get_shard_index({kLockType, generate_below(kLockCount)}),
                              node.get_id());
        if (options_.has_ranges) {
          cluster_.assign_shard(get_shard_index({kRangeType, 0}), choose_member().get_id());
        }
    }
    remove_leaving_members();
    publish_view();
  }

  void change_backup(LockNode& owner) {
    if (const NodeId backup = choose_member().get_id(); backup != owner.get_id()) {
      cluster_.set_backup(owner.get_id(), backup, generate_below(4) != 0);
    }
  }

  // The suspect keeps running. Some of its links stall, each in one direction.
  void suspect_member(LockNode& suspect) {
    cluster_.set_suspect(suspect.get_id(), true);
    for (const Member& member : cluster_.get_next_view().members) {
      LockNode& peer = cluster_.get_node(member.id);
      if (generate_below(2) == 0) {
        peer.get_scope().spawn(block_sender(peer, suspect.get_id(), generate_delay()));
      }
      if (generate_below(4) == 0) {
        suspect.get_scope().spawn(block_sender(suspect, member.id, generate_delay()));
      }
    }
    for (uint64_t number = 0; number < kLockCount; ++number) {
      const ShardIndex index = get_shard_index({kLockType, number});
      if (cluster_.get_next_view().shards.at(index).master == suspect.get_id().slot) {
        cluster_.assign_shard(index, choose_member().get_id());
      }
    }
  }

  // `client` and the master of one lock reach only each other, and miss the views meanwhile.
  void isolate_with_master(LockNode& client) {
    const View& view = cluster_.get_next_view();
    const ShardIndex index = get_shard_index({kLockType, generate_below(kLockCount)});
    LockNode& master = cluster_.get_node(view.find_member_in_slot(view.shards[index].master)->id);
    constexpr Duration kDuration = 30ms;
    suspect_member(master);
    for (LockNode* node : {&client, &master}) {
      isolation_ends_[node->get_id()] = get_simulator().get_elapsed_time() + kDuration;
      for (const Member& member : view.members) {
        if (LockNode& peer = cluster_.get_node(member.id); &peer != &client && &peer != &master) {
          peer.get_scope().spawn(block_sender(peer, node->get_id(), kDuration));
        }
      }
    }
  }

  // Half of the evicted nodes keep running on their old view until their recovery ends.
  void evict_member(LockNode& node) {
    if (options_.is_recovery_skipped) {
      cluster_.remove_member(node);
    } else {
      cluster_.evict_member(node);
    }
    if (generate_below(2) == 0 || options_.is_recovery_skipped) {
      node.terminate();
    }
  }

  void finish_recovery() {
    const std::vector<PendingRecovery>& recoveries = cluster_.get_next_view().recoveries;
    if (recoveries.empty()) {
      return;
    }
    const NodeId id = recoveries[generate_below(recoveries.size())].id;
    if (cluster_.get_node(id).is_running()) {
      cluster_.get_node(id).terminate();
    }
    model_.remove_node(id);
    cluster_.finish_recovery(id);
  }

  void remove_leaving_members() {
    for (RandomUser& user : users_) {
      const View& view = cluster_.get_next_view();
      if (user.has_released_all() && view.members.size() > 1 &&
          view.find_member(user.get_node().get_id()) != nullptr) {
        cluster_.remove_member(user.get_node());
        user.get_node().terminate();
      }
    }
  }

  Duration generate_delay() { return 1us * generate_below(generate_below(4) == 0 ? 40'000 : 2000); }

  // Each member receives the view after its own delay, and skips it if a later one was faster.
  void publish_view() {
    cluster_.distribute_shards(/*max_master_count=*/3, /*is_rebalancing=*/false);
    const std::shared_ptr<const View> view = cluster_.commit_view();
    for (LockNode* node : std::exchange(joining_nodes_, {})) {
      node->apply_view(view);
      users_.emplace_back(*node, model_, has_all_modes_, options_.has_ranges);
    }
    for (const Member& member : view->members) {
      LockNode& node = cluster_.get_node(member.id);
      const Duration isolation = isolation_ends_[member.id] - get_simulator().get_elapsed_time();
      node.get_scope().spawn(deliver_view(node, view, std::max(generate_delay(), isolation)));
    }
  }

  static Task<> deliver_view(LockNode& node, std::shared_ptr<const View> view, Duration delay) {
    co_await sleep_for(node.get_loop(), delay);
    node.apply_view(std::move(view));
  }

  static Task<> block_sender(LockNode& node, NodeId sender, Duration duration) {
    node.set_sender_blocked(sender, true);
    co_await sleep_for(node.get_loop(), duration);
    node.set_sender_blocked(sender, false);
  }

  void release_all_locks() {
    for (RandomUser& user : users_) {
      if (user.get_node().is_running()) {
        user.start_leave();
      }
    }
    get_simulator().run_for(10s);
    for (RandomUser& user : users_) {
      model_.check_condition(user.has_released_all() || !user.get_node().is_running(),
                             "liveness of release_all", 0);
    }
    for (LockNode& node : cluster_.get_nodes()) {
      if (node.is_running()) {
        node.terminate();
      }
    }
  }

  ScenarioOptions options_;
  bool has_all_modes_;
  LockModel model_;
  LockCluster cluster_;
  std::vector<LockNode*> joining_nodes_;
  std::map<NodeId, Duration> isolation_ends_;
  std::deque<RandomUser> users_;
};

TEST(LockRandomTest, IsSafeAndLiveDuringMembershipChanges) {
  const SeedSelection selection(0, 149);
  for (const uint64_t seed : selection.get_seeds()) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ASSERT_EQ(RandomScenario({.seed = seed}).run_scenario(), "");
  }
  for (const char* probe :
       {"dlm.release_crossed_grant", "dlm.grant_during_downconversion", "dlm.message_deferred",
        "dlm.message_from_old_epoch", "dlm.message_from_former_member",
        "dlm.rebuild_finished_by_departure", "dlm.proxy_report_used", "dlm.proxy_report_replaced",
        "dlm.provisional_holder_removed", "dlm.delayed_message_dropped", "dlm.mirror_synchronized",
        "dlm.grant_awaits_mirror_removal", "dlm.mirror_update_from_old_assignment"}) {
    EXPECT_TRUE(!selection.is_default() || get_probe_counts().contains(probe)) << probe;
  }
}

TEST(LockRandomTest, IsSafeAndLiveWithBounds) {
  const SeedSelection selection(0, 29);
  for (const uint64_t seed : selection.get_seeds()) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ASSERT_EQ(RandomScenario({.seed = seed, .has_bounds = true}).run_scenario(), "");
  }
  EXPECT_TRUE(!selection.is_default() || get_probe_counts().contains("dlm.proxy_mode_tightened"));
}

TEST(LockRandomTest, IsSafeAndLiveWithRanges) {
  const SeedSelection selection(0, 99);
  for (const uint64_t seed : selection.get_seeds()) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomScenario scenario({.seed = seed, .has_bounds = seed % 4 < 2, .has_ranges = true});
    ASSERT_EQ(scenario.run_scenario(), "");
  }
  for (const char* probe : {"dlm.lock_implied", "dlm.implied_lock_registered", "dlm.range_yielded",
                            "dlm.range_taken_back"}) {
    EXPECT_TRUE(!selection.is_default() || get_probe_counts().contains(probe)) << probe;
  }
}

TEST(LockRandomTest, LosesNoValueWithoutFaults) {
  for (const uint64_t seed : SeedSelection(0, 149).get_seeds()) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ASSERT_EQ(RandomScenario({.seed = seed, .has_faults = false}).run_scenario(), "");
  }
}

TEST(LockRandomTest, DetectsLocksThatAreFreedBeforeRecovery) {
  EXPECT_THAT(RandomScenario({.seed = 1, .is_recovery_skipped = true}).run_scenario(),
              testing::HasSubstr("mutual exclusion"));
}

TEST(LockRandomTest, IsDeterministic) {
  const auto get_final_random_value = [] {
    RandomScenario scenario({.seed = 3});
    EXPECT_EQ(scenario.run_scenario(), "");
    return std::pair(scenario.get_simulator().get_elapsed_time(),
                     scenario.get_simulator().get_random().generate_integer());
  };
  EXPECT_EQ(get_final_random_value(), get_final_random_value());
}

}  // namespace
}  // namespace rollfs
