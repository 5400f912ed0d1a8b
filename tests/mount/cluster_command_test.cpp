// The lifecycle commands of `rollfs cluster`, and `rollfs status`.
#include <sys/wait.h>

#include <csignal>

#include "mount/cluster_fixture.h"
#include "node/control/control_client.h"
#include "tools/cluster/process.h"

namespace rollfs {
namespace {

using ClusterCommandTest = ClusterFixture;

TEST_F(ClusterCommandTest, CreatesDefaultVolumeAndReusesIt) {
  // The command returns although its output is a pipe, which the nodes must not inherit.
  ASSERT_TRUE(start_cluster(8, "2>&1"));
  EXPECT_EQ(count_mounts(), 8);
  EXPECT_GT(get_free_size(get_path(7)), 190 * kTiB);
  write_file(get_path(7, "file"), "data");

  const nlohmann::json report = stop_and_check_cluster();
  EXPECT_EQ(report.at("was_shut_down_cleanly"), true);
  EXPECT_EQ(report.at("file_count"), 1);
  EXPECT_EQ(count_mounts(), 0);
  EXPECT_EQ(count_processes(), 0);

  ASSERT_TRUE(start_cluster(1, ""));
  EXPECT_EQ(read_file(get_path(0, "file")), "data");
}

TEST_F(ClusterCommandTest, DiskWithSeveralPortsSurvivesARecoveryAndARestart) {
  ASSERT_TRUE(start_cluster(2, "--size 64G --disk-ports 3"));
  const std::string data(16 * kMiB, 'x');
  write_file(get_path(1, "file"), data);
  ASSERT_TRUE(apply_node_action(1, "kill"));
  EXPECT_TRUE(read_file(get_path(0, "file")) == data);
  const auto counters = nlohmann::json::parse(run_cluster_command("disk-stats").output);
  EXPECT_GE(counters.at("read_bytes"), data.size());
  EXPECT_EQ(stop_and_check_cluster().at("file_count"), 1);
  EXPECT_EQ(count_processes(), 0);

  EXPECT_TRUE(has_failed_with(run_cluster_command("up", "--nodes 1 --disk-ports 2"), "has 3"));
  const std::string image = (get_directory() / "image-1").string();
  EXPECT_TRUE(
      has_failed_with(run_rollfs("disk serve " + image + " --size 64G --listen 127.0.0.1:0"),
                      "belongs to port 1 of 3"));
  ASSERT_TRUE(start_cluster(1, ""));
  EXPECT_TRUE(read_file(get_path(0, "file")) == data);
}

TEST_F(ClusterCommandTest, StatusDescribesNodeAndMembers) {
  ASSERT_TRUE(start_cluster(2));
  ASSERT_TRUE(wait_for_members(0, 2));
  const nlohmann::json status = get_status(0);
  EXPECT_EQ(status.at("protocol_version"), "1.4");
  EXPECT_EQ(status.at("orphan_count"), 0);
  EXPECT_TRUE(status.at("lock_resource_count").is_number());
  EXPECT_TRUE(status.at("lock_messages_sent").is_number());
  EXPECT_ERRNO(0, ::kill(status.at("pid"), 0));
  EXPECT_NE(status.at("pid"), get_status(1).at("pid"));
  for (const nlohmann::json& member : status.at("members")) {
    EXPECT_TRUE(member.at("node_id").is_number());
    EXPECT_TRUE(member.at("incarnation").is_number());
    EXPECT_EQ(member.at("software_version"), ROLLFS_VERSION);
    EXPECT_THAT(member.at("supported_protocol_versions"), testing::Contains("1.3"));
  }
  EXPECT_THAT(run_rollfs("status " + get_path(0).string()).output,
              testing::ContainsRegex("protocol_version: +1.4"));

  const nlohmann::json counters = request_status_without_view(get_path(0)).value();
  EXPECT_EQ(counters.at("orphan_count"), 0);
  EXPECT_TRUE(counters.at("members").empty());
}

TEST_F(ClusterCommandTest, DownWorksInEveryState) {
  ASSERT_TRUE(start_cluster(5));
  const FileDescriptor busy_file = open_file(get_path(0, "file"), O_RDWR | O_CREAT);
  write_at(busy_file, 0, "data");
  ASSERT_TRUE(apply_node_action(1, "pause"));
  ASSERT_TRUE(apply_node_action(2, "kill"));
  ASSERT_TRUE(apply_node_action(3, "isolate"));
  ASSERT_TRUE(apply_node_action(4, "disconnect-disk"));
  ASSERT_TRUE(has_succeeded(run_cluster_command("pause-disk", "--duration 3600s")));

  EXPECT_EQ(stop_and_check_cluster().at("file_count"), 1);
  EXPECT_EQ(count_mounts(), 0);
  EXPECT_EQ(count_processes(), 0);
  EXPECT_LT(::write(busy_file.get(), "x", 1), 0);
  EXPECT_TRUE(has_succeeded(run_cluster_command("down")));
}

TEST_F(ClusterCommandTest, ClustersCoexist) {
  ASSERT_TRUE(start_cluster(1));
  const Path other = get_directory() / "other cluster";
  EXPECT_TRUE(has_succeeded(
      run_rollfs(fmt::format("cluster up '{}' --nodes 1 --size 1G", other.string()))));
  write_file(other / "mnt/0/other", "data");
  EXPECT_TRUE(has_succeeded(run_rollfs(fmt::format("cluster down '{}'", other.string()))));

  EXPECT_EQ(count_mounts(), 1);
  EXPECT_THAT(list_directory(get_path(0)), testing::IsEmpty());
}

TEST_F(ClusterCommandTest, JoinsTheDiskOfAnotherCluster) {
  ASSERT_TRUE(start_cluster(1));
  const Path other = get_directory() / "other";
  EXPECT_TRUE(has_succeeded(run_rollfs(fmt::format(
      "cluster up {} --nodes 1 --first-node 7 --disk {}", other.string(), get_disk_url()))));
  write_file(other / "mnt/0/file", "data");
  EXPECT_EQ(get_status(0).at("members").at(1).at("name"), "node-7");
  EXPECT_TRUE(has_succeeded(run_rollfs(fmt::format("cluster down {}", other.string()))));

  EXPECT_EQ(read_file(get_path(0, "file")), "data");
}

TEST_F(ClusterCommandTest, FailedUpReportsCauseAndLeavesNothingRunning) {
  EXPECT_TRUE(has_failed_with(run_cluster_command("up", "--nodes 3 --size 1G -o no_such_option"),
                              "no_such_option"));
  EXPECT_EQ(count_mounts(), 0);
  EXPECT_EQ(count_processes(), 0);
  EXPECT_TRUE(start_cluster(1, ""));
}

TEST_F(ClusterCommandTest, RefusesCommandsThatDoNotApply) {
  EXPECT_TRUE(has_failed_with(run_cluster_command("down"), "holds no cluster"));
  EXPECT_TRUE(has_failed_with(run_cluster_command("up", "--nodes 0"), "--nodes"));
  EXPECT_TRUE(has_failed_with(run_cluster_command("up", "--nodes 1 --size 5X"), "5X"));
  ASSERT_TRUE(start_cluster(1));
  EXPECT_TRUE(has_failed_with(run_cluster_command("up", "--nodes 1"), "node-0 .* is running"));
  EXPECT_TRUE(has_failed_with(run_cluster_command("fsck"), "node-0 .* is running"));
  EXPECT_TRUE(has_failed_with(run_cluster_command("node", "0 start"), "node-0 .* is running"));
  EXPECT_TRUE(has_failed_with(run_cluster_command("node", "1 kill"), "index 1 is out of range"));
  EXPECT_TRUE(has_failed_with(run_cluster_command("node", "0 reboot"), "reboot"));
  EXPECT_TRUE(has_failed_with(run_cluster_command("partition", "--nodes 0"), "each side"));
  write_file(get_path(0, "file"), "still mounted");
  stop_and_check_cluster();
  EXPECT_TRUE(has_failed_with(run_cluster_command("up", "--nodes 1 --size 1G"), "--size is 1"));
  EXPECT_TRUE(has_failed_with(run_cluster_command("node", "0 start"), "disk .* is not running"));
}

TEST_F(ClusterCommandTest, NeverSignalsProcessThatReusesPid) {
  ASSERT_TRUE(start_cluster(1));
  ASSERT_TRUE(apply_node_action(0, "stop"));
  const pid_t pid = spawn_process({"sleep", "600"}, "/dev/null").value();
  const uint64_t earlier_start_time = read_process_status(pid).value().start_time - 1;
  write_file(get_directory() / "run/node-0.pid", fmt::format("{} {} 0\n", pid, earlier_start_time));

  EXPECT_TRUE(apply_node_action(0, "kill"));
  EXPECT_EQ(::waitpid(pid, nullptr, WNOHANG), 0);
  ::kill(pid, SIGKILL);
  ::waitpid(pid, nullptr, 0);
}

}  // namespace
}  // namespace rollfs
