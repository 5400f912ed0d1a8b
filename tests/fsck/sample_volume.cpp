#include "fsck/sample_volume.h"

#include <sys/stat.h>

#include <ranges>

#include "base/probe.h"
#include "format/acl.h"
#include "support/acl_value.h"
#include "support/required_value.h"

namespace rollfs {
namespace {

constexpr size_t kMaxSnapshotSize = 4 * kMiB;  // Above that of every sample file.
constexpr size_t kMaxDepth = 12;               // Ends a directory cycle.
constexpr Duration kCheckpointTime = 3s;

SimulatedClusterOptions make_options(uint64_t seed) {
  return {.node_count = 2,
          .seed = seed,
          .disk = {.size = 512 * kMiB, .sector_size = seed % 5 == 0 ? 4096U : 512U},
          .has_acls = seed % 3 == 0};
}

template <typename T>
Result<> check_returned(const Result<T>& result) {
  return !result && result.error().code == ETIMEDOUT ? Failure(result.error()) : Result<>();
}

Result<FileSnapshot> read_open_file(SimulatedNode& node, InodeId id) {
  const Attributes attributes = TRY(node.get_attributes(id));
  FileSnapshot file{id, attributes.mode, attributes.user_id, attributes.size};
  file.xattrs = TRY(node.run_task(node.get_mount().read_xattrs(id)));
  if (!S_ISDIR(file.mode)) {
    file.modification_time = attributes.modification_time;
    file.data = TRY(node.read_data(id, 0, kMaxSnapshotSize));
  }
  return file;
}

Result<FileSnapshot> read_file_snapshot(SimulatedNode& node, const std::string& path) {
  const InodeId id = TRY(node.open_file(path));
  Result<FileSnapshot> file = read_open_file(node, id);
  node.close_file(id);
  return file;
}

}  // namespace

Result<TreeSnapshot> read_tree_snapshot(SimulatedNode& node, const std::string& root) {
  TreeSnapshot tree;
  for (std::vector<std::string> pending{root}; !pending.empty();) {
    const std::string path = std::move(pending.back());
    pending.pop_back();
    Result<FileSnapshot> file = read_file_snapshot(node, path);
    if (file && S_ISDIR(file->mode) && std::cmp_less(std::ranges::count(path, '/'), kMaxDepth)) {
      const Result<std::vector<std::string>> names = node.list_directory(path);
      for (const std::string& name : names.value_or(std::vector<std::string>())) {
        pending.push_back(fmt::format("{}/{}", path, name));
      }
      if (!names) {
        file = Failure(names.error());
      }
    }
    TRY(check_returned(file));
    tree.emplace(path, std::move(file));
  }
  return tree;
}

SampleVolume::SampleVolume(uint64_t seed) : cluster_(make_options(seed)) {
  require_value(cluster_.start_all_nodes());
  require_value(cluster_.get_node(0).create_directory("/recent"));
  add_subtree("/kept");
  add_subtree("/scratch");
  cluster_.advance_clock(kCheckpointTime);
  old_sectors_ = copy_metadata(cluster_.get_disk(), cluster_.get_superblock());
  change_subtree("/kept");
  change_subtree("/scratch");
  expected_ = require_value(read_tree_snapshot(cluster_.get_node(0)));
  if (generate_below(2) == 0) {
    add_recent_changes();
    cluster_.kill_all_nodes();
    cluster_.advance_clock(1s);
  } else {
    require_value(cluster_.stop_all_nodes());
  }
}

uint64_t SampleVolume::generate_below(uint64_t limit) {
  return cluster_.get_simulator().get_random().generate_below(limit);
}

std::string SampleVolume::generate_data(size_t size) {
  std::string data(size, '\0');
  cluster_.get_simulator().get_random().fill_bytes(std::as_writable_bytes(std::span(data)));
  return data;
}

void SampleVolume::add_random_file(const std::string& path) {
  SimulatedNode& node = cluster_.get_node(generate_below(2));
  const uint64_t kind = generate_below(8);
  if (kind == 0) {
    require_value(node.create_symlink(path, "target of " + path));
    return;
  }
  const InodeId id = require_value(node.create_file(path));
  const uint64_t extent_count = kind == 1 ? 20 + generate_below(20) : generate_below(3);
  for (uint64_t index = 0; index < extent_count; ++index) {
    require_value(
        node.write_data(id, 3 * index * kBlockSize, generate_data(1 + generate_below(6000))));
  }
  if (kind == 2 || kind == 3) {
    const bool sets_acl = kind == 3 && cluster_.get_superblock().has_acls;
    require_value(node.run_task(node.get_mount().change_xattr(
        id, sets_acl ? XattrChange{std::string(kAccessAclXattr), make_user_acl(0640, 5, 4)}
                     : XattrChange{"user.origin", path})));
  }
  node.close_file(id);
}

void SampleVolume::add_subtree(const std::string& root) {
  SimulatedNode& node = cluster_.get_node(0);
  for (const std::string_view name : {"", "/a", "/a/b", "/a/b/c", "/d", "/empty", "/large"}) {
    require_value(node.create_directory(root + std::string(name)));
  }
  for (const std::string_view name : {"", "/a", "/a/b", "/a/b/c", "/d"}) {
    for (size_t index = 0; index < 5; ++index) {
      add_random_file(fmt::format("{}{}/file{}", root, name, index));
    }
  }
  // Some volumes get a directory index and a file with more than one extent node.
  const bool is_large = generate_below(4) == 0;
  require_value(node.write_file(root + "/linked", "linked"));
  for (size_t index = 0; index < (is_large ? 330 : 40); ++index) {
    require_value(node.link_file(root + "/linked", fmt::format("{}/large/{:0240}", root, index)));
  }
  for (size_t index = 0; index < 4; ++index) {
    add_random_file(fmt::format("{}/large/file{}", root, index));
  }
  const InodeId id = require_value(node.create_file(root + "/fragmented"));
  for (uint64_t index = 0; index < (is_large ? 250 : 25); ++index) {
    require_value(node.write_data(id, 2 * index * kBlockSize, generate_data(16)));
  }
  node.close_file(id);
}

// Frees and reuses records and blocks, so that the old sectors point to new owners.
void SampleVolume::change_subtree(const std::string& root) {
  for (const std::string_view name : {"", "/a", "/a/b", "/d"}) {
    SimulatedNode& node = cluster_.get_node(generate_below(2));
    const std::string directory = root + std::string(name);
    require_value(node.unlink_file(directory + "/file0"));
    require_value(node.rename_file(directory + "/file1", root + "/a/b/c/file1"));
    if (S_ISREG(require_value(node.get_attributes(directory + "/file2")).mode)) {
      require_value(node.write_file(directory + "/file2", generate_data(generate_below(9000))));
    }
  }
  require_value(cluster_.get_node(1).rename_file(root + "/a/b/c", root + "/d/c"));
  require_value(cluster_.get_node(0).remove_directory(root + "/empty"));
  cluster_.advance_clock(kCheckpointTime);
  require_value(cluster_.get_node(1).create_directory(root + "/new"));
  for (size_t index = 0; index < 12; ++index) {
    add_random_file(fmt::format("{}/new/file{}", root, index));
  }
}

void SampleVolume::add_recent_changes() {
  SimulatedNode& node = cluster_.get_node(0);
  const InodeId orphan = require_value(node.create_file("/recent/orphan"));
  require_value(node.write_data(orphan, 0, generate_data(10000)));
  require_value(node.unlink_file("/recent/orphan"));
  cluster_.advance_clock(kCheckpointTime);
  for (size_t index = 0; index < 6; ++index) {
    add_random_file(fmt::format("/recent/file{}", index));
  }
  for (size_t index = 0; index < 2; ++index) {
    require_value(cluster_.get_node(index).synchronize_file(kRootInode));
  }
  expected_.merge(require_value(read_tree_snapshot(node, "/recent")));
  // These stay in the logs, because no other node asks for their locks.
  for (size_t index = 0; index < 4; ++index) {
    const std::string path = fmt::format("/recent/logged{}", index);
    require_value(node.write_file(path, generate_data(5000)));
    expected_.merge(require_value(read_tree_snapshot(node, path)));
  }
}

void SampleVolume::add_random_damage(size_t count) {
  damage_ = damage_metadata(cluster_.get_disk(), cluster_.get_superblock(), old_sectors_,
                            cluster_.get_simulator().get_random(), count);
}

Result<> SampleVolume::use_damaged_volume() {
  has_changed_scratch_ = true;
  for (size_t index = 0; index < 2; ++index) {
    TRY(check_returned(cluster_.get_node(index).start()));
  }
  for (size_t index = 0; index < 2 && cluster_.get_node(index).is_running(); ++index) {
    SimulatedNode& node = cluster_.get_node(index);
    const TreeSnapshot tree = TRY(read_tree_snapshot(node));
    for (const auto& [path, file] : tree) {
      const auto expected = expected_.find(path);
      if (path.starts_with("/kept") && expected != expected_.end() && damage_.is_detectable &&
          !is_damaged(path) && !has_damaged_ancestor(path) && file != *expected->second) {
        return make_error(EIO, "{} is unreadable or wrong before the repair", path);
      }
    }
    TRY(check_returned(node.get_space_usage()));
    for (const auto& [path, file] : std::views::reverse(tree)) {
      if (!path.starts_with("/scratch/") || (index == 0 && generate_below(2) == 0)) {
        continue;
      }
      if (index == 0 && path.size() < kMaxNameLength / 2) {
        TRY(check_returned(node.write_file(path, generate_data(9000))));
        TRY(check_returned(node.write_file(path + "/added", generate_data(9000))));
        TRY(check_returned(node.rename_file(path, "/scratch/moved" + std::to_string(path.size()))));
      }
      TRY(check_returned(node.unlink_file(path)));
      TRY(check_returned(node.remove_directory(path)));
    }
    cluster_.advance_clock(kCheckpointTime);
  }
  for (size_t index = 0; index < 2; ++index) {
    if (cluster_.get_node(index).is_running()) {
      TRY(stop_node(index));
    }
  }
  return {};
}

Result<> SampleVolume::stop_node(size_t index) {
  SimulatedNode& node = cluster_.get_node(index);
  const NodeStatus status = node.get_status();
  if (!status.last_error.empty()) {
    return make_error(EIO, "{} lost its membership: {}", node.get_host(), status.last_error);
  }
  // Only a repair ends the recovery of a damaged log. The last member waits for that, and must
  // report its own timeout.
  const bool may_time_out =
      status.view->members.size() == 1 &&
      std::ranges::any_of(status.view->recoveries, [&](const PendingRecovery& recovery) {
        return damage_.log_slots.contains(recovery.id.slot);
      });
  const Result<> result = node.stop();
  if (may_time_out && !result && result.error().message.starts_with("cannot leave cleanly")) {
    count_probe("damage.unmount_timed_out");
    return {};
  }
  return check_returned(result);
}

Result<RepairReport> SampleVolume::repair() {
  SimulatedProcess& process = cluster_.get_tool_process();
  const auto device = cluster_.get_disk().open_device(process);
  return cluster_.get_simulator().run_task(process,
                                           repair_volume(process.get_environment(), *device));
}

Result<> SampleVolume::verify_usable(bool may_have_overwritten_data) {
  TRY(cluster_.run_fsck());
  TRY(cluster_.start_all_nodes());
  for (const auto& [path, file] : TRY(read_tree_snapshot(cluster_.get_node(1)))) {
    // Data fails its checksums if the extents of its file are valid but wrong.
    const bool has_detected_wrong_data =
        !file && file.error().message.starts_with("data at offset") &&
        (may_have_overwritten_data ||
         damage_.misleading_inodes.contains(
             TRY(cluster_.get_node(1).get_attributes(path)).id.number));
    const bool has_marked_loss =
        !file && file.error().message.find("may have lost the data") != std::string::npos &&
        (may_have_overwritten_data ||
         damage_.inodes.contains(TRY(cluster_.get_node(1).get_attributes(path)).id.number));
    if (!file && !has_detected_wrong_data && !has_marked_loss) {
      return add_context(file.error(), path);
    }
  }
  const std::string data = generate_data(50000);
  for (size_t index = 0; index < 2; ++index) {
    TRY(cluster_.get_node(index).write_file(fmt::format("/after{}", index), data));
  }
  cluster_.kill_all_nodes();
  TRY(cluster_.start_all_nodes());
  for (size_t index = 0; index < 2; ++index) {
    if (cluster_.get_node(0).read_file(fmt::format("/after{}", index)) != data) {
      return make_error(EIO, "/after{} did not survive a crash", index);
    }
  }
  return cluster_.run_fsck();
}

bool SampleVolume::is_damaged(const std::string& path) const {
  const auto has_damaged_owner = [this](const TreeSnapshot::value_type& entry) {
    return damage_.inodes.contains(entry.second->id.number);
  };
  return has_damaged_owner(*expected_.find(path)) ||
         (path.starts_with("/recent") && !damage_.log_slots.empty());
}

bool SampleVolume::has_damaged_ancestor(std::string path) const {
  while (!path.empty()) {
    path.resize(path.rfind('/'));
    if (is_damaged(path)) {
      return true;
    }
  }
  return false;
}

Result<> SampleVolume::verify_undamaged_files() {
  TRY(cluster_.start_all_nodes());
  const TreeSnapshot tree = TRY(read_tree_snapshot(cluster_.get_node(0)));
  std::map<InodeId, const FileSnapshot*> by_id;
  for (const auto& [path, file] : tree) {
    if (file) {
      by_id[file->id] = &*file;
    }
  }
  for (const auto& [path, expected] : expected_) {
    if (is_damaged(path) || (has_changed_scratch_ && path.starts_with("/scratch"))) {
      continue;
    }
    const auto found = by_id.find(expected->id);
    if (found == by_id.end() || *found->second != *expected) {
      return make_error(EIO, "the undamaged file {} (inode {}) is {}", path, expected->id.number,
                        found == by_id.end() ? "missing" : "changed");
    }
    if (const auto at_path = tree.find(path);
        !has_damaged_ancestor(path) && (at_path == tree.end() || at_path->second != *expected)) {
      return make_error(EIO, "the undamaged file {} has lost its path", path);
    }
  }
  return cluster_.stop_all_nodes();
}

}  // namespace rollfs
