// The fixture of the tests of the scrub and its repairs.
#pragma once

#include "fs/damage/scrubber.h"
#include "fs/damage_fixture.h"
#include "node/incarnation.h"

namespace rollfs {

class ScrubTest : public DamagedVolumeTest {
 protected:
  ClusterFilesystem& get_filesystem(size_t node_index) {
    return get_node(node_index).get_daemon().find_incarnation()->get_filesystem();
  }

  static Task<Result<DamageList>> read_entries(DamageMonitor& monitor) {
    co_await monitor.refresh_entries(60s);
    co_return monitor.get_entries();
  }

  std::vector<std::string> list_damaged_paths(size_t node_index) {
    std::vector<std::string> paths;
    for (const DamageEntry& entry : require_value(
             get_node(node_index)
                 .run_task(read_entries(get_filesystem(node_index).get_damage_monitor())))) {
      paths.push_back(entry.path);
    }
    return paths;
  }

  Result<> start_scrub(size_t node_index, ScrubOptions options = {}) {
    return get_node(node_index)
        .run_task(get_filesystem(node_index).get_scrubber().start_scrub(options));
  }

  ScrubState read_state(size_t node_index) {
    return require_value(
        get_node(node_index).run_task(get_filesystem(node_index).get_scrubber().read_state()));
  }

  ScrubState wait_for_scrub(size_t node_index) {
    EXPECT_TRUE(cluster_->wait_until(
        [&] { return read_state(node_index).phase == ScrubPhase::kFinished; }, 120s));
    return read_state(node_index);
  }

  ScrubState run_scrub(size_t node_index, ScrubOptions options = {}) {
    require_value(start_scrub(node_index, options));
    return wait_for_scrub(node_index);
  }

  // Empties all caches and lock values.
  void remount_all_nodes() {
    require_value(cluster_->stop_all_nodes());
    require_value(cluster_->start_all_nodes());
  }

  // Each file has its own name as its content.
  InodeId create_directory_with_files(const std::string& path, size_t file_count) {
    if (!path.empty()) {
      require_value(get_node(0).create_directory(path));
    }
    for (size_t index = 0; index < file_count; ++index) {
      const std::string name = fmt::format("{:0200}", index);
      require_value(get_node(0).write_file(fmt::format("{}/{}", path, name), name));
    }
    return require_value(get_node(0).open_file(path));
  }

  // Expects every file of create_directory_with_files(), and counts those with another name.
  size_t count_renamed_files(size_t node_index, const std::string& path, size_t file_count) {
    std::set<std::string> contents;
    size_t renamed_count = 0;
    for (const std::string& name : require_value(get_node(node_index).list_directory(path))) {
      const std::string content =
          require_value(get_node(node_index).read_file(fmt::format("{}/{}", path, name)));
      EXPECT_TRUE(contents.insert(content).second && (content == name || name.starts_with('#')));
      renamed_count += content != name ? 1 : 0;
    }
    EXPECT_EQ(contents.size(), file_count);
    return renamed_count;
  }

  void expect_only_leaks() {
    EXPECT_THAT(
        stop_and_check_volume().problems,
        testing::Each(testing::ContainsRegex("leaked|slot headers count|^record [0-9]+: ")));
  }
};

}  // namespace rollfs
