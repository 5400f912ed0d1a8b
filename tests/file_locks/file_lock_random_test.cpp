// Random lock calls during kills, pauses, leaves and joins, checked against OwnerModel.
#include <list>

#include "base/scope_exit.h"
#include "file_locks/lock_model.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"
#include "support/seed_selection.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 4;
constexpr size_t kClientsPerFile = 2;
constexpr size_t kFileCount = 2;
constexpr size_t kFaultCount = 4;

struct LockingClient {
  size_t node_index = 0;
  FileLockTarget target;
  uint64_t owner = 0;
  OwnerModel model;
  bool is_running = true;
  Duration lease_end{0};  // After a kill: the simulated time until which its locks must hold.
  std::optional<FileLock> request;
  bool has_seen_conflict = false;  // At any time during `request`.
};

class FileLockScenario {
 public:
  // With `is_partitioned`, each node locks different files than the model assumes.
  explicit FileLockScenario(uint64_t seed, bool is_partitioned = false)
      : is_partitioned_(is_partitioned), cluster_(make_options(seed)) {}

  // Returns the first violation, or an empty string.
  std::string run_scenario() {
    EXPECT_OK(cluster_.start_all_nodes());
    run_clients(1s);
    for (size_t count = 0; count < kFaultCount && violation_.empty(); ++count) {
      inject_fault(generate_below(kNodeCount));
      EXPECT_OK(cluster_.wait_until_stable());
      run_clients(1s);
    }
    is_finishing_ = true;
    const auto is_finished = [&] {
      return std::ranges::none_of(clients_, &LockingClient::is_running);
    };
    check_condition(cluster_.wait_until(is_finished, 10s), "a waiter was never granted its lock");
    check_condition(grant_count_ > 100, "too few locks were granted");
    EXPECT_OK(cluster_.stop_all_nodes());
    return violation_;
  }

 private:
  static SimulatedClusterOptions make_options(uint64_t seed) {
    SimulatedClusterOptions options{.node_count = kNodeCount, .seed = seed};
    if (seed % 2 == 1) {  // Loses the summaries often.
      options.locks.max_cached_lock_count = 1;
      options.locks.max_retained_value_count = 1;
    }
    return options;
  }

  void inject_fault(size_t index) {
    SimulatedNode& node = cluster_.get_node(index);
    switch (generate_below(3)) {
      case 0:
        for (LockingClient& client : clients_) {
          if (client.node_index == index && client.is_running) {
            client.lease_end = get_elapsed_time() + node.get_status().remaining_lease;
          }
        }
        node.kill();
        cluster_.advance_clock(generate_below(8000) * 1ms);
        EXPECT_OK(node.start());
        break;
      case 1:
        EXPECT_OK(node.stop());
        EXPECT_OK(node.start());
        break;
      default:
        node.set_paused(true);
        cluster_.advance_clock(generate_below(12'000) * 1ms);
        node.set_paused(false);
        cluster_.advance_clock(1s);
    }
  }

  void run_clients(Duration duration) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      const bool has_clients = std::ranges::any_of(clients_, [&](const LockingClient& client) {
        return client.node_index == index && client.is_running;
      });
      for (size_t owner = 0; !has_clients && owner < kFileCount * kClientsPerFile; ++owner) {
        clients_.push_back({index, {.inode_number = owner % kFileCount}, owner});
        cluster_.get_node(index).get_mount().spawn_file_lock_task(run_client(clients_.back()));
      }
    }
    cluster_.advance_clock(duration);
  }

  Task<> run_client(LockingClient& client) {
    const ScopeExit finish([&] { client.is_running = false; });
    SimulatedNode& node = cluster_.get_node(client.node_index);
    while (!is_finishing_) {
      co_await perform_call(client);
      check_table(client);
      co_await sleep_for(node.get_loop(),
                         generate_below(generate_below(4) == 0 ? 100'000 : 500) * 1us);
    }
    get_manager(client).release_owner(get_target(client), client.owner);
  }

  Task<> perform_call(LockingClient& client) {
    const uint64_t first = generate_below(OwnerModel::kSize);
    const uint64_t last = std::min(first + generate_below(4), OwnerModel::kSize - 1);
    FileLock lock{{first, OwnerModel::to_last_offset(last)},
                  static_cast<FileLockMode>(generate_below(3)),
                  client.owner};
    FileLockManager& manager = get_manager(client);
    const FileLockTarget target = get_target(client);
    const uint64_t choice = generate_below(6);
    if (lock.mode == FileLockMode::kUnlocked) {
      lock.range = choice < 2 ? LockRange{} : lock.range;
      const Result<> result = co_await manager.set_lock(target, lock, FileLockWait::kNonBlocking);
      check_condition(result.has_value(), "an unlock failed");
      client.model.apply_lock(lock);
      co_return;
    }
    client.request = lock;
    client.has_seen_conflict = false;
    record_conflicts();
    if (choice == 0) {
      const auto conflict = co_await manager.find_conflict(target, lock);
      check_outcome(client, conflict.value().has_value());
      co_return;
    }
    // An owner that waits while it holds a lock can deadlock, so that wait is cancelled.
    const FileLockWait wait = choice < 3 ? FileLockWait::kBlocking : FileLockWait::kNonBlocking;
    Task<Result<>> call = set_lock(client, wait);
    const bool has_timeout =
        choice == 3 || (wait == FileLockWait::kBlocking && !client.model.list_locks(0).empty());
    if (has_timeout) {
      call = run_with_timeout(cluster_.get_node(client.node_index).get_loop(),
                              generate_below(3000) * 1us, std::move(call));
    }
    const Result<> result = co_await call;
    check_condition(result || result.error().code == ETIMEDOUT ||
                        (result.error().code == EAGAIN && wait == FileLockWait::kNonBlocking),
                    "a call failed with an unexpected error");
  }

  // Updates the model in the step in which the call takes effect.
  Task<Result<>> set_lock(LockingClient& client, FileLockWait wait) {
    const Result<> result =
        co_await get_manager(client).set_lock(get_target(client), *client.request, wait);
    check_outcome(client, !result);
    if (result) {
      ++grant_count_;
      client.model.apply_lock(*client.request);
      record_conflicts();
    }
    co_return result;
  }

  void record_conflicts() {
    for (LockingClient& client : clients_) {
      for (const LockingClient& other : clients_) {
        client.has_seen_conflict |= other.is_running && is_blocking(other, client);
      }
    }
  }

  void check_outcome(const LockingClient& client, bool is_refused) {
    if (is_refused) {
      check_condition(client.has_seen_conflict, "a request was refused without a conflict");
    } else if (has_lease(client)) {
      for (const LockingClient& other : clients_) {
        check_condition(!is_blocking(other, client) || !has_lease(other),
                        "a request was accepted despite a conflict");
      }
    }
  }

  void check_table(const LockingClient& client) {
    std::vector<FileLock> locks;
    std::ranges::copy_if(get_manager(client).get_locks(get_target(client)),
                         std::back_inserter(locks),
                         [&](const FileLock& lock) { return lock.owner == client.owner; });
    std::ranges::sort(locks, {}, [](const FileLock& lock) { return lock.range.first; });
    check_condition(locks == client.model.list_locks(client.owner),
                    "the table differs from the model");
  }

  void check_condition(bool condition, std::string_view description) {
    if (!condition && violation_.empty()) {
      violation_ = fmt::format("{} at {} ms", description, get_elapsed_time() / 1ms);
    }
  }

  static bool is_blocking(const LockingClient& holder, const LockingClient& requester) {
    return &holder != &requester && requester.request &&
           holder.target.inode_number == requester.target.inode_number &&
           holder.model.has_conflict(*requester.request);
  }

  bool has_lease(const LockingClient& client) {
    SimulatedNode& node = cluster_.get_node(client.node_index);
    return client.is_running ? node.get_loop().get_time() < node.get_daemon().get_lease_expiry()
                             : get_elapsed_time() < client.lease_end;
  }

  [[nodiscard]] FileLockTarget get_target(const LockingClient& client) const {
    return {client.target.inode_number + (is_partitioned_ ? kFileCount * client.node_index : 0)};
  }
  FileLockManager& get_manager(const LockingClient& client) {
    return cluster_.get_node(client.node_index).get_mount().get_file_locks();
  }
  Duration get_elapsed_time() { return cluster_.get_simulator().get_elapsed_time(); }
  uint64_t generate_below(uint64_t limit) {
    return cluster_.get_simulator().get_random().generate_below(limit);
  }

  bool is_partitioned_;
  bool is_finishing_ = false;
  uint64_t grant_count_ = 0;
  std::string violation_;
  std::list<LockingClient> clients_;
  SimulatedCluster cluster_;
};

TEST(FileLockRandomTest, MatchesTheModelDuringFailures) {
  const ProbeCounter probes;
  const SeedSelection selection(0, 19);
  for (const uint64_t seed : selection.get_seeds()) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ASSERT_EQ(FileLockScenario(seed).run_scenario(), "");
  }
  for (const char* name : {"file_locks.waited", "file_locks.holders_unknown", "node.rejoined"}) {
    EXPECT_TRUE(!selection.is_default() || probes.get_count(name) > 0) << name;
  }
}

TEST(FileLockRandomTest, DetectsLocksThatExcludeOnOneNodeOnly) {
  EXPECT_THAT(FileLockScenario(0, /*is_partitioned=*/true).run_scenario(),
              testing::HasSubstr("accepted despite a conflict"));
}

}  // namespace
}  // namespace rollfs
