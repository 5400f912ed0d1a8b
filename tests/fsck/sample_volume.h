// A simulated volume with every kind of structure, and a model of its files.
#pragma once

#include <map>
#include <set>

#include "fsck/repair.h"
#include "fsck/volume_damage.h"
#include "sim_cluster/simulated_cluster.h"

namespace rollfs {

// What a repair must preserve of an undamaged file.
struct FileSnapshot {
  InodeId id;
  uint32_t mode = 0;
  uint32_t user_id = 0;
  uint64_t size = 0;
  Timestamp modification_time;  // Not of directories.
  std::string data;
  Xattrs xattrs;

  bool operator==(const FileSnapshot&) const = default;
};

// By path. The root is "".
using TreeSnapshot = std::map<std::string, Result<FileSnapshot>>;

// Reads everything below `root` that it can reach. Fails only if a call hangs.
Result<TreeSnapshot> read_tree_snapshot(SimulatedNode& node, const std::string& root = "");

// Every method throws if a call fails unexpectedly.
class SampleVolume {
 public:
  // The seed chooses the geometry, the files, and whether the nodes stop or crash. Those that crash
  // leave an orphan, and the files of /recent in their logs.
  explicit SampleVolume(uint64_t seed);

  SimulatedCluster& get_cluster() { return cluster_; }
  void add_random_damage(size_t count);
  [[nodiscard]] const DamageRecord& get_damage() const { return damage_; }

  // Reads all files, and changes those in /scratch. Any call may fail, but must return.
  Result<> use_damaged_volume();
  Result<RepairReport> repair();
  // Requires a clean volume on which every file is readable and a crash loses nothing. A damaged
  // file may fail its checksums, and with `may_have_overwritten_data` any file may.
  Result<> verify_usable(bool may_have_overwritten_data = false);
  // Requires each undamaged file to be unchanged, and at its path unless a directory on that path
  // was damaged.
  Result<> verify_undamaged_files();

 private:
  Result<> stop_node(size_t index);
  uint64_t generate_below(uint64_t limit);
  std::string generate_data(size_t size);
  void add_random_file(const std::string& path);
  void add_subtree(const std::string& root);
  void change_subtree(const std::string& root);
  void add_recent_changes();
  [[nodiscard]] bool is_damaged(const std::string& path) const;
  [[nodiscard]] bool has_damaged_ancestor(std::string path) const;

  SimulatedCluster cluster_;
  bool has_changed_scratch_ = false;
  OldSectors old_sectors_;
  TreeSnapshot expected_;
  DamageRecord damage_;
};

}  // namespace rollfs
