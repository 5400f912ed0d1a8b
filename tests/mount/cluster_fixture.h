// A local cluster with real mounts, driven only through the rollfs executable.
#pragma once

#include <cstdio>
#include <nlohmann/json.hpp>

#include "mount/posix_calls.h"
#include "tools/cluster/polling.h"

namespace rollfs {

// The bound of P3 on reclaim, which also exceeds every stall that P5 allows.
inline constexpr Duration kRecoveryTimeout = 60s;

struct CommandResult {
  int exit_status = 0;
  std::string output;
  std::string error_output;
};

// Runs `rollfs <arguments>` through the shell, with a timeout.
CommandResult run_rollfs(const std::string& arguments);

testing::AssertionResult has_succeeded(const CommandResult& result);
// Requires an orderly failure whose error output matches the regular expression `cause`.
testing::AssertionResult has_failed_with(const CommandResult& result, const std::string& cause);

// After the test, stops the cluster and requires a clean fsck. A watchdog process also stops the
// cluster if the test crashes or hangs.
class ClusterFixture : public testing::Test {
 protected:
  void SetUp() override;
  void TearDown() override;

  [[nodiscard]] testing::AssertionResult start_cluster(size_t node_count,
                                                       const std::string& options = "--size 64G");
  // Returns the report of fsck, which must be clean.
  nlohmann::json stop_and_check_cluster();

  // Runs `rollfs <command> MOUNTPOINT`.
  [[nodiscard]] CommandResult run_on_mount(size_t node_index, const std::string& command) const;
  // Runs `rollfs cluster <command> DIRECTORY <arguments>`.
  [[nodiscard]] CommandResult run_cluster_command(const std::string& command,
                                                  const std::string& arguments = "") const;
  [[nodiscard]] testing::AssertionResult apply_node_action(size_t index,
                                                           const std::string& action) const;

  [[nodiscard]] const Path& get_directory() const { return directory_; }
  [[nodiscard]] Path get_path(size_t node_index, const std::string& name = "") const;
  [[nodiscard]] nlohmann::json get_status(size_t node_index) const;
  [[nodiscard]] size_t find_coordinator(size_t node_count) const;
  [[nodiscard]] std::string get_disk_url() const;
  [[nodiscard]] size_t count_mounts() const;
  // Counts the processes whose command line names the directory, apart from the watchdog.
  [[nodiscard]] size_t count_processes() const;

  // Waits until the node serves in a view of `member_count` members with no pending recovery.
  [[nodiscard]] bool wait_for_members(size_t node_index, size_t member_count) const;

 private:
  Path directory_;
  FILE* watchdog_input_ = nullptr;
  bool needs_check_ = false;
};

}  // namespace rollfs
