// One damaged sector gives no wrong result, needs no outage, and costs at most one file.
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include "base/probe.h"
#include "fs/damage/scrubber.h"
#include "fsck/sample_volume.h"
#include "fsck/used_sectors.h"
#include "node/incarnation.h"
#include "support/probe_counter.h"
#include "support/required_value.h"
#include "support/result_matchers.h"
#include "support/seed_selection.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 2;
constexpr int kErrorWrongResult = EILSEQ;

enum class VolumeState : uint8_t { kIdle, kAllNodesCrashed, kOneNodeCrashed };

// What the acknowledged calls have written.
struct ExpectedFile {
  InodeId id;
  std::string data;
  Xattrs xattrs;
  bool may_lose_xattrs = false;  // A repair removes damaged ones.

  [[nodiscard]] bool matches_file(const FileSnapshot& file) const {
    return file.id == id && file.data == data &&
           (file.xattrs == xattrs || (may_lose_xattrs && file.xattrs.empty()));
  }
};

Task<Result<DamageList>> scrub_and_repair(EventLoop& loop, ClusterFilesystem& filesystem) {
  CO_TRY(co_await filesystem.get_scrubber().start_scrub({.repairs = true}));
  for (ScrubState state; state.phase != ScrubPhase::kFinished;) {
    co_await sleep_for(loop, 100ms);
    state = CO_TRY(co_await filesystem.get_scrubber().read_state());
  }
  co_await filesystem.get_damage_monitor().refresh_entries(60s);
  co_return filesystem.get_damage_monitor().get_entries();
}

class DamageTrial {
 public:
  explicit DamageTrial(uint64_t seed)
      : cluster_({.node_count = kNodeCount,
                  .seed = seed,
                  .disk = {.size = 256 * kMiB, .sector_size = seed % 5 == 0 ? 4096U : 512U}}),
        state_(static_cast<VolumeState>(seed % 3)) {
    require_value(cluster_.start_all_nodes());
    create_tree();
    require_value(cluster_.stop_all_nodes());
    sectors_.record_only_reads();
    require_value(cluster_.start_all_nodes());
    require_value(read_tree_snapshot(cluster_.get_node(0)));
    for (const auto& [structure, offsets] : sectors_.group_by_structure()) {
      for (const uint64_t offset : offsets) {
        old_sectors_[offset] = read_sector(offset);
      }
    }
    sectors_.record_only_writes();
    for (uint64_t count = 1 + generate_below(12); count > 0; --count) {
      change_random_file();
    }
  }
  ~DamageTrial() { cluster_.kill_all_nodes(); }

  Result<> run_trial(bool is_unreadable = false) {
    end_nodes();
    const std::string description =
        is_unreadable ? make_random_sector_unreadable() : damage_random_sector();
    Result<> result = check_damaged_volume();
    if (result) {
      result = check_repaired_volume();
    }
    return result ? result : add_context(result.error(), description);
  }

  // Reverts one sector to its content before the last changes. Sets `structure` to its name.
  Result<> run_stale_trial(std::string& structure) {
    end_nodes();
    std::map<std::string, std::vector<uint64_t>> changed_offsets;
    for (const auto& [name, offsets] : sectors_.group_by_structure()) {
      for (const uint64_t offset : offsets) {
        if (old_sectors_.contains(offset) && old_sectors_[offset] != read_sector(offset)) {
          changed_offsets[name].push_back(offset);
        }
      }
    }
    if (changed_offsets.empty()) {
      return {};
    }
    structure = choose_element(changed_offsets).first;
    const uint64_t offset = choose_element(changed_offsets[structure]);
    cluster_.get_disk().write_image(offset, old_sectors_[offset]);
    count_probe("sector_damage.stale." + structure);
    TRY(check_damaged_volume());
    return check_repaired_volume();
  }

  // Makes the content of every file differ from the model, as unnoticed damage would.
  void falsify_model() {
    for (auto& [path, file] : expected_) {
      std::ranges::transform(file.data, file.data.begin(), std::bit_not());
    }
  }

  Result<> run_offline_trial() {
    end_nodes();
    cluster_.kill_all_nodes();
    const std::string description = make_random_sector_unreadable();
    SimulatedProcess& process = cluster_.get_tool_process();
    const auto disk = cluster_.get_disk().open_device(process);
    const Result<RepairReport> report =
        cluster_.get_simulator().run_task(process, repair_volume(process.get_environment(), *disk));
    Result<> result = report ? cluster_.run_fsck() : Failure(report.error());
    if (result) {
      result = cluster_.start_all_nodes();
    }
    return result ? result : add_context(result.error(), description);
  }

 private:
  uint64_t generate_below(uint64_t limit) {
    return cluster_.get_simulator().get_random().generate_below(limit);
  }
  template <typename Range>
  std::ranges::range_reference_t<Range> choose_element(Range& elements) {
    return *std::next(elements.begin(), static_cast<ptrdiff_t>(generate_below(elements.size())));
  }
  Bytes read_sector(uint64_t offset) {
    return cluster_.get_disk().read_image(offset, cluster_.get_superblock().sector_size);
  }
  SimulatedNode& choose_node() { return cluster_.get_node(generate_below(kNodeCount)); }

  std::string generate_data(size_t size) {
    std::string data(size, '\0');
    cluster_.get_simulator().get_random().fill_bytes(std::as_writable_bytes(std::span(data)));
    return data;
  }

  void create_file(const std::string& path, size_t size) {
    SimulatedNode& node = choose_node();
    const std::string data = generate_data(size);
    require_value(node.write_file(path, data));
    expected_[path] = {require_value(node.get_attributes(path)).id, data};
  }

  void write_range(SimulatedNode& node, const std::string& path, size_t offset, size_t size) {
    std::string& expected_data = expected_.at(path).data;
    const std::string data = generate_data(size);
    const InodeId id = require_value(node.open_file(path));
    require_value(node.write_data(id, offset, data));
    node.close_file(id);
    expected_data.resize(std::max(expected_data.size(), offset + size));
    expected_data.replace(offset, size, data);
  }

  void create_tree() {
    expected_[""] = {kRootInode};
    for (const char* path : {"/a", "/a/b", "/large"}) {
      require_value(choose_node().create_directory(path));
      expected_[path] = {require_value(choose_node().get_attributes(path)).id};
    }
    // The index of some directories has an extent node.
    for (size_t count = generate_below(16) == 0 ? 330 : 24; count > 0; --count) {
      create_file(fmt::format("/large/{:0240}", count), 0);
    }
    create_file("/a/file0", 400 * kKiB);
    create_file("/a/b/file0", 0);
    for (size_t index = 0; index < 20; ++index) {
      write_range(cluster_.get_node(0), "/a/b/file0", 2 * index * kBlockSize, 100);
    }
    for (size_t index = 0; index < 40; ++index) {
      change_random_file();
    }
  }

  std::string choose_path() {
    constexpr auto kDirectories = std::to_array<std::string_view>({"", "/a", "/a/b", "/large"});
    const std::string_view directory = choose_element(kDirectories);
    return fmt::format("{}/file{}", directory, generate_below(4));
  }

  void change_random_file() {
    const std::string path = choose_path();
    if (!expected_.contains(path)) {
      create_file(path, generate_below(20'000));
      return;
    }
    ExpectedFile& file = expected_.at(path);
    SimulatedNode& node = choose_node();
    const InodeId id = require_value(node.open_file(path));
    const uint64_t kind = generate_below(8);
    if (kind == 0) {
      require_value(node.unlink_file(path));
      expected_.erase(path);
      return;  // It stays open, as an orphan.
    }
    if (const std::string target = choose_path(); kind == 1 && target != path) {
      require_value(node.rename_file(path, target));
      expected_[target] = expected_.extract(path).mapped();
    } else if (kind == 2) {
      file.data.resize(generate_below(file.data.size() + 5000));
      require_value(node.truncate_file(id, file.data.size()));
    } else if (kind <= 4) {
      const std::string& value = file.xattrs["user.tag"] = generate_data(20);
      require_value(node.run_task(node.get_mount().change_xattr(id, {"user.tag", value})));
    } else {
      const size_t offset = generate_below(file.data.size() + 1);
      write_range(node, path, offset, 1 + generate_below(20'000));
    }
    node.close_file(id);
  }

  void end_nodes() {
    if (state_ == VolumeState::kIdle) {
      require_value(cluster_.stop_all_nodes());
    } else if (state_ == VolumeState::kAllNodesCrashed) {
      cluster_.kill_all_nodes();
      cluster_.get_disk().inject_power_loss();
    } else {
      choose_node().kill();
    }
  }

  // Each type of structure is equally likely, since data would otherwise get nearly all trials.
  std::string damage_random_sector() {
    constexpr auto kKinds =
        std::to_array<std::string_view>({"bit_flip", "zeros", "random", "misplaced"});
    const auto offsets_by_structure = sectors_.group_by_structure();
    const auto& [structure, offsets] = choose_element(offsets_by_structure);
    const uint64_t offset = choose_element(offsets);
    SimulatedDisk& disk = cluster_.get_disk();
    const Bytes original = read_sector(offset);
    Bytes sector = original;
    std::string_view kind;
    while (sector == original) {
      kind = choose_element(kKinds);
      if (kind == "bit_flip") {
        const uint64_t bit = generate_below(8);
        choose_element(sector) ^= std::byte{1} << bit;
      } else if (kind == "zeros") {
        std::ranges::fill(sector, std::byte{0});
      } else if (kind == "random") {
        cluster_.get_simulator().get_random().fill_bytes(sector);
      } else {
        sector = disk.read_image(choose_element(offsets), sector.size());
      }
    }
    disk.write_image(offset, sector);
    count_probe("sector_damage." + structure);
    return fmt::format("{} in {} at offset {}", kind, structure, offset);
  }

  std::string make_random_sector_unreadable() {
    const auto offsets_by_structure = sectors_.group_by_structure();
    const auto& [structure, offsets] = choose_element(offsets_by_structure);
    const uint64_t offset = choose_element(offsets);
    cluster_.get_disk().get_sector_faults().add_unreadable_sector(offset);
    return fmt::format("medium error in {} at offset {}", structure, offset);
  }

  // Fails if a call has returned anything but the expected result or an error of damage. That
  // may affect one path, to which it sets `failed_path`.
  Result<> read_and_compare_tree(SimulatedNode& node, std::optional<std::string>& failed_path) {
    const TreeSnapshot tree = TRY(read_tree_snapshot(node));
    for (const auto& [path, file] : tree) {
      if (!expected_.contains(path) ||
          (file ? !expected_.at(path).matches_file(*file) : file.error().code != kErrorCorrupt)) {
        return make_error(kErrorWrongResult, "'{}' is wrong: {}", path,
                          file ? "its content differs" : file.error().to_string());
      }
      if (!file && std::exchange(failed_path, path).value_or(path) != path) {
        return make_error(EIO, "'{}' is the second file to fail: {}", path,
                          file.error().to_string());
      }
    }
    for (const auto& [path, file] : expected_) {
      if (!tree.contains(path) && !(failed_path && path.starts_with(*failed_path + "/"))) {
        return make_error(kErrorWrongResult, "'{}' is missing", path);
      }
    }
    return {};
  }

  // The new files would overwrite old ones if used space counted as free.
  Result<> check_damaged_volume() {
    TRY(cluster_.start_all_nodes());
    std::optional<std::string> failed_path;
    for (size_t index = 0; index < kNodeCount; ++index) {
      TRY(read_and_compare_tree(cluster_.get_node(index), failed_path));
    }
    count_probe(failed_path ? "sector_damage.result.one_file_fails"
                            : "sector_damage.result.no_effect");
    if (failed_path) {
      expected_.at(*failed_path).may_lose_xattrs = true;
    }
    for (size_t index = 0; index < kNodeCount && failed_path != ""; ++index) {
      const std::string path = fmt::format("/new{}", index);
      const std::string data = generate_data(600 * kKiB);
      TRY(cluster_.get_node(index).write_file(path, data));
      const Attributes attributes = TRY(cluster_.get_node(index).get_attributes(path));
      expected_[path] = {attributes.id, data};
    }
    return {};
  }

  // Every file is unchanged under some name, except one that the scrub has listed.
  Result<> check_repaired_volume() {
    SimulatedNode& node = choose_node();
    const DamageList damage = TRY(node.run_task(
        scrub_and_repair(node.get_loop(), node.get_daemon().find_incarnation()->get_filesystem())));
    TRY(cluster_.stop_all_nodes());
    TRY(cluster_.start_all_nodes());
    std::map<InodeId, const ExpectedFile*> remaining;
    for (const auto& [path, file] : expected_) {
      remaining[file.id] = &file;
    }
    for (const auto& [path, file] : TRY(read_tree_snapshot(choose_node()))) {
      if (!file && (damage.size() != 1 || damage.front().path != path)) {
        return make_error(EIO, "the scrub has not listed only '{}': {}", path,
                          file.error().to_string());
      }
      const auto expected = remaining.extract(file ? file->id : expected_.at(path).id);
      if (expected.empty() || (file && !expected.mapped()->matches_file(*file))) {
        return make_error(kErrorWrongResult, "'{}' is wrong after the repair", path);
      }
    }
    if (!remaining.empty()) {
      return make_error(kErrorWrongResult, "inode {} is missing after the repair",
                        remaining.begin()->first.number);
    }
    count_probe(damage.empty() ? "sector_damage.repair.no_loss"
                               : "sector_damage.repair.one_file_lost");
    return {};
  }

  SimulatedCluster cluster_;
  UsedSectors sectors_{cluster_};
  std::map<uint64_t, Bytes> old_sectors_;  // By offset.
  VolumeState state_;
  std::map<std::string, ExpectedFile> expected_;  // By path. The root is "".
};

TEST(SectorDamageTest, GivesNoWrongResultAndNoOutage) {
  const SeedSelection selection(1, 150);
  for (const uint64_t seed : selection.get_seeds()) {
    EXPECT_OK(DamageTrial(seed).run_trial()) << "reproduce with ROLLFS_SIMULATION_SEEDS=" << seed;
  }
  print_probe_counts();
}

TEST(SectorDamageTest, MediumErrorGivesNoWrongResultAndNoOutage) {
  const SeedSelection selection(1, 40);
  for (const uint64_t seed : selection.get_seeds()) {
    EXPECT_OK(DamageTrial(seed).run_trial(/*is_unreadable=*/true))
        << "reproduce with ROLLFS_SIMULATION_SEEDS=" << seed;
  }
}

TEST(SectorDamageTest, MediumErrorDoesNotStopTheOfflineRepair) {
  const SeedSelection selection(1, 40);
  for (const uint64_t seed : selection.get_seeds()) {
    EXPECT_OK(DamageTrial(seed).run_offline_trial())
        << "reproduce with ROLLFS_SIMULATION_SEEDS=" << seed;
  }
}

// Expected failure for inodes and buckets: it is a known issue that their old versions are served.
TEST(SectorDamageTest, StaleSectorGivesNoWrongResultAndNoOutage) {
  const SeedSelection selection(1, 48);
  std::vector<uint64_t> wrong_record_seeds;
  for (const uint64_t seed : selection.get_seeds()) {
    std::string structure;
    const Result<> result = DamageTrial(seed).run_stale_trial(structure);
    if (get_error_code(result) == kErrorWrongResult &&
        (structure == "type_08" || structure == "type_10")) {
      wrong_record_seeds.push_back(seed);
    } else {
      EXPECT_OK(result) << "stale " << structure << " with ROLLFS_SIMULATION_SEEDS=" << seed;
    }
  }
  print_probe_counts();
  if (selection.is_default()) {
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(wrong_record_seeds, testing::IsEmpty()), "is empty");
  }
}

TEST(SectorDamageTest, FindsWrongData) {
  DamageTrial trial(/*seed=*/1);
  trial.falsify_model();
  EXPECT_EQ(get_error_code(trial.run_trial()), kErrorWrongResult);
}

}  // namespace
}  // namespace rollfs
