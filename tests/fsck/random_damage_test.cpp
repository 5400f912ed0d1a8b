// Random damage to the metadata, followed by a repair.
#include "fsck/sample_volume.h"
#include "fsck/volume_editor.h"
#include "sim_cluster/interrupted_repair.h"
#include "support/probe_counter.h"
#include "support/required_value.h"
#include "support/result_matchers.h"
#include "support/seed_selection.h"

namespace rollfs {
namespace {

Result<> repair_and_verify(SampleVolume& volume) {
  const RepairReport report = TRY(volume.repair());
  Result<> result = volume.verify_undamaged_files();
  if (result) {
    result = volume.verify_usable();
  }
  return result ? result : add_context(result.error(), report.to_string());
}

Result<> repair_before_mounting(SampleVolume& volume, uint64_t seed) {
  const Result<FsckReport> report = volume.get_cluster().check_volume();
  if (!report && report.error().code != kErrorCorrupt && report.error().code != EMEDIUMTYPE) {
    return Failure(report.error());
  }
  for (uint64_t count = seed % 3; count > 0; --count) {
    interrupt_repair(volume.get_cluster(),
                     1 + volume.get_cluster().get_simulator().get_random().generate_below(60));
  }
  return repair_and_verify(volume);
}

Result<> repair_after_mounting(SampleVolume& volume, uint64_t /*seed*/) {
  TRY(volume.use_damaged_volume());
  return repair_and_verify(volume);
}

void run_seeds(Result<> (*run_scenario)(SampleVolume&, uint64_t)) {
  const SeedSelection selection(1, 24);
  for (const uint64_t seed : selection.get_seeds()) {
    SampleVolume volume(seed);
    volume.add_random_damage(std::array<size_t, 7>{1, 1, 2, 3, 5, 8, 30}.at(seed % 7));
    fmt::print(stderr, "seed {}: {}\n", seed, volume.get_damage().description);
    EXPECT_OK(run_scenario(volume, seed)) << "reproduce with ROLLFS_SIMULATION_SEEDS=" << seed;
  }
  print_probe_counts();
}

TEST(RandomDamageTest, RepairKeepsUndamagedFiles) { run_seeds(repair_before_mounting); }

TEST(RandomDamageTest, NodesSurviveAndRepairSucceedsAfterward) { run_seeds(repair_after_mounting); }

// The checks of the tests above must be able to fail.
class DamageVerifierTest : public testing::Test {
 protected:
  void SetUp() override {
    require_value(volume_.repair());
    ASSERT_OK(volume_.verify_undamaged_files());
    require_value(node_.start());
  }

  static void expect_failure(const Result<>& result, const std::string& text) {
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().to_string(), testing::HasSubstr(text));
  }

  SampleVolume volume_{1};
  SimulatedCluster& cluster_ = volume_.get_cluster();
  SimulatedNode& node_ = cluster_.get_node(0);
  VolumeEditor editor_{cluster_.get_disk(), cluster_.get_superblock()};
};

TEST_F(DamageVerifierTest, FindsChangedData) {
  const InodeId id = require_value(node_.open_file("/kept/linked"));
  require_value(node_.stop());
  editor_.edit_inode(id.number, [&](InodeRecord& inode) {
    Extent& extent = inode.root.extents.at(0);
    extent.checksums.clear();
    cluster_.get_disk().write_image(extent.value * kBlockSize, as_bytes("L"));
  });
  expect_failure(volume_.verify_undamaged_files(), "is changed");
}

TEST_F(DamageVerifierTest, FindsMovedAndMissingFile) {
  require_value(node_.rename_file("/kept/fragmented", "/moved"));
  expect_failure(volume_.verify_undamaged_files(), "has lost its path");
  require_value(node_.unlink_file("/moved"));
  expect_failure(volume_.verify_undamaged_files(), "is missing");
}

TEST_F(DamageVerifierTest, FindsUnrepairedDamage) {
  require_value(node_.stop());
  editor_.flip_payload_bit(cluster_.get_superblock().get_group_offset(0));
  expect_failure(volume_.verify_usable(), "checksum mismatch");
}

TEST_F(DamageVerifierTest, FindsHangingCall) {
  cluster_.get_disk().pause_commands(1000s);
  EXPECT_EQ(get_error_code(read_tree_snapshot(node_)), ETIMEDOUT);
}

}  // namespace
}  // namespace rollfs
