// The fixture of the tests that compare snapshots with the tree that they were taken of.
#pragma once

#include "fs/damage/scrubber.h"
#include "fs/damage_fixture.h"
#include "fsck/repair.h"
#include "node/incarnation.h"

namespace rollfs {

struct FileImage {
  Attributes attributes;  // With the identity of the live inode.
  std::string data;
  Xattrs xattrs;

  bool operator==(const FileImage&) const = default;
};

// By the path below the top directory, which is ".".
using TreeImage = std::map<std::string, FileImage>;

testing::AssertionResult is_same_tree(const Result<TreeImage>& actual, const TreeImage& expected);

// A few, or those of ROLLFS_SIMULATION_SEEDS.
std::vector<uint64_t> list_seeds();

class SnapshotTreeFixture : public DamagedVolumeTest {
 protected:
  ClusterFilesystem& get_filesystem(size_t index) {
    return get_node(index).get_daemon().find_incarnation()->get_filesystem();
  }
  uint64_t generate_below(uint64_t limit) {
    return cluster_->get_simulator().get_random().generate_below(limit);
  }

  Epoch create_snapshot(const std::string& name);
  // Also adds the live tree to `images_`.
  Epoch record_snapshot(const std::string& name);
  void destroy_snapshot(const std::string& name, size_t node_index = 0);
  void wait_for_cleanup();

  // With `error_count`, skips and counts the files that give an error.
  Result<TreeImage> read_tree(size_t node_index, const std::string& path,
                              size_t* error_count = nullptr);
  void expect_intact_snapshots(size_t node_index);

  // Makes random changes of every kind on random nodes.
  void change_tree(size_t change_count);
  Result<> apply_random_change(SimulatedNode& node);
  void create_files(const std::string& directory, size_t file_count, const std::string& data = "");

  std::unique_ptr<BlockDevice> open_disk();
  // Requires that no node runs.
  RepairReport run_repair();
  ScrubState run_repairing_scrub();

  std::map<std::string, TreeImage> images_;  // By the name of the snapshot.

 private:
  std::string generate_path();
};

}  // namespace rollfs
