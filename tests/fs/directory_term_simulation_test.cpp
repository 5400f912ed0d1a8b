// Concurrent changes and stats of one busy directory, under random faults and cluster operations.
#include "fs/directory_term_fixture.h"
#include "fs/snapshot/snapshot_service.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 5;
constexpr size_t kEventCount = 8;

// Checks each stat against the changes and the stats that have ended before its start.
class SummaryChecker {
 public:
  struct Change {
    int subdirectory_delta = 0;
    Timestamp earlier_time;  // The latest one that a stat had reported at its start.
  };

  struct Stat {
    Timestamp min_time;
    Timestamp exceeded_time;
    int64_t added_count = 0;
    int64_t removed_count = 0;
  };

  Change start_change(int subdirectory_delta) {
    started_addition_count_ += subdirectory_delta > 0 ? 1 : 0;
    started_removal_count_ += subdirectory_delta < 0 ? 1 : 0;
    return {subdirectory_delta, bounds_.min_time};
  }

  void finish_change(const Change& change) {
    bounds_.added_count += change.subdirectory_delta > 0 ? 1 : 0;
    bounds_.removed_count += change.subdirectory_delta < 0 ? 1 : 0;
    bounds_.exceeded_time = std::max(bounds_.exceeded_time, change.earlier_time);
  }

  [[nodiscard]] Stat start_stat() const { return bounds_; }

  void finish_stat(const Stat& stat, const Attributes& attributes) {
    EXPECT_GE(attributes.modification_time, stat.min_time);
    EXPECT_GT(attributes.modification_time, stat.exceeded_time);
    EXPECT_GE(attributes.link_count, 2 + stat.added_count - started_removal_count_);
    EXPECT_LE(attributes.link_count, 2 + started_addition_count_ - stat.removed_count);
    bounds_.min_time = std::max(bounds_.min_time, attributes.modification_time);
  }

 private:
  Stat bounds_;
  int64_t started_addition_count_ = 0;
  int64_t started_removal_count_ = 0;
};

class DirectoryTermSimulationTest : public DirectoryTermFixture {
 protected:
  Task<Result<>> create_entry(SimulatedMount& mount, std::string name, uint32_t mode) {
    const Entry entry = CO_TRY(co_await mount.create(directory_, name, {.mode = mode}));
    mount.drop_references(entry.attributes.id, 1);
    co_return {};
  }

  Task<Result<>> run_changes(SimulatedMount& mount) {
    const std::string name = std::to_string(++name_count_);
    const std::string new_name = name + ".new";
    const int delta = static_cast<int>(generate_below(2));
    SummaryChecker::Change change = checker_.start_change(delta);
    CO_TRY(co_await create_entry(mount, name, delta == 1 ? S_IFDIR : S_IFREG));
    checker_.finish_change(change);
    change = checker_.start_change(0);
    CO_TRY(co_await mount.rename(directory_, name, directory_, new_name, RenameMode::kReplace));
    checker_.finish_change(change);
    if (generate_below(8) != 0) {
      change = checker_.start_change(-delta);
      CO_TRY(co_await (delta == 1 ? mount.remove_directory(directory_, new_name)
                                  : mount.unlink(directory_, new_name)));
      checker_.finish_change(change);
    }
    co_return {};
  }

  Task<Result<>> run_stat(SimulatedMount& mount) {
    const SummaryChecker::Stat stat = checker_.start_stat();
    checker_.finish_stat(stat, CO_TRY(co_await mount.get_attributes(directory_)));
    co_return {};
  }

  // The limit of a stall holds for the members that no fault has hit during the call.
  Task<> run_client(size_t node_index, bool is_writer) {
    SimulatedNode& node = get_node(node_index);
    while (!is_stopping_ && !HasFailure()) {
      const TimePoint start_time = node.get_loop().get_time();
      const size_t fault_count = fault_counts_.at(node_index);
      const bool was_healthy = faulty_node_ != node_index;
      EXPECT_OK(co_await (is_writer ? run_changes(node.get_mount()) : run_stat(node.get_mount())));
      if (was_healthy && fault_counts_.at(node_index) == fault_count) {
        EXPECT_LT((node.get_loop().get_time() - start_time) / 1s, 30) << "node " << node_index;
      }
      co_await sleep_for(node.get_loop(), generate_delay(is_writer ? 400ms : 40ms));
    }
  }

  void start_clients(size_t node_index) {
    SimulatedNode& node = get_node(node_index);
    TaskScope& scope = clients_.at(node_index).emplace(node.get_loop());
    scope.spawn(run_client(node_index, /*is_writer=*/true));
    scope.spawn(run_client(node_index, /*is_writer=*/false));
  }

  Duration generate_delay(Duration limit) { return Duration(generate_below(limit.count())); }

  void restart_nodes(const std::set<size_t>& indexes) {
    for (const size_t index : indexes) {
      clients_.at(index).reset();
      get_node(index).kill();
      cluster_->advance_clock(generate_delay(generate_below(2) == 0 ? 2ms : 5s));
    }
    for (const size_t index : indexes) {
      ASSERT_OK(get_node(index).start());
      require_value(get_node(index).open_file("/busy"));
      start_clients(index);
    }
  }

  void record_fault(size_t node_index) {
    faulty_node_ = node_index;
    ++fault_counts_.at(node_index);
  }

  // A cluster operation can be refused while the load runs.
  void run_random_event() {
    const size_t index = generate_below(kNodeCount);
    SimulatedNode& node = get_node(index);
    switch (generate_below(8)) {
      case 0:
        restart_nodes({index, generate_below(kNodeCount)});
        break;
      case 1:
        record_fault(index);
        node.crash_daemon();
        break;
      case 2:
        record_fault(index);
        cluster_->set_node_isolated(index, true);
        cluster_->advance_clock(generate_delay(12s));
        cluster_->set_node_isolated(index, false);
        break;
      case 3:
        record_fault(index);
        node.set_paused(true);
        cluster_->advance_clock(generate_delay(12s));
        node.set_paused(false);
        break;
      case 4:
        std::ignore = node.upgrade();
        break;
      case 5:
        check_new_snapshot(index);
        break;
      case 6:
        std::ignore = node.change_version(kProtocol13);
        cluster_->advance_clock(generate_delay(1s));
        std::ignore = node.change_version(kProtocol14);
        break;
      default:
        restart_nodes({index});
        break;
    }
  }

  void check_new_snapshot(size_t node_index) {
    SimulatedNode& node = get_node(node_index);
    const std::string name = std::to_string(++name_count_);
    const SummaryChecker::Stat stat = checker_.start_stat();
    ASSERT_OK(node.run_task(get_filesystem(node_index).get_snapshots().create_snapshot(name)));
    const std::string path = fmt::format("/.snapshots/{}/busy", name);
    const Attributes attributes = require_value(node.get_attributes(path));
    checker_.finish_stat(stat, attributes);
    EXPECT_EQ(attributes.link_count, 2 + count_subdirectories(path));
  }

  size_t count_subdirectories(const std::string& path) {
    return std::ranges::count_if(
        require_value(get_node(0).list_directory(path)), [&](const std::string& name) {
          return S_ISDIR(require_value(get_node(0).get_attributes(path + "/" + name)).mode);
        });
  }

  SummaryChecker checker_;
  size_t name_count_ = 0;
  std::array<size_t, kNodeCount> fault_counts_{};
  std::optional<size_t> faulty_node_;  // Until the cluster is stable again.
  bool is_stopping_ = false;
  std::array<std::optional<TaskScope>, kNodeCount> clients_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, DirectoryTermSimulationTest, testing::ValuesIn(list_seeds()));

TEST_P(DirectoryTermSimulationTest, TimesAndLinkCountsAreExact) {
  start_shared_directory({.node_count = kNodeCount});
  for (size_t index = 0; index < kNodeCount; ++index) {
    start_clients(index);
  }
  for (size_t event = 0; event < kEventCount && !HasFailure(); ++event) {
    cluster_->advance_clock(1s + generate_delay(1s));
    run_random_event();
    ASSERT_OK(cluster_->wait_until_stable());
    faulty_node_.reset();
  }
  is_stopping_ = true;
  const auto is_idle = [](const auto& scope) { return scope && scope->get_task_count() == 0; };
  ASSERT_TRUE(cluster_->wait_until([&] { return std::ranges::all_of(clients_, is_idle); }, 30s));
  EXPECT_EQ(read_common_attributes().link_count, 2 + count_subdirectories("/busy"));
  EXPECT_GT(probes_.get_count("fs.term_change_recorded"), 100);
  for (std::optional<TaskScope>& scope : clients_) {
    scope.reset();
  }
  cluster_->kill_all_nodes();
  EXPECT_THAT(require_value(cluster_->check_volume()).problems, testing::IsEmpty());
  crash_and_restart_cluster();
}

}  // namespace
}  // namespace rollfs
