// `rollfs upgrade status`, `finalize` and `rollback`, and `rollfs node`.
#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

using testing::ContainsRegex;

class UpgradeCommandTest : public ClusterFixture {
 protected:
  // Runs `rollfs <command> MOUNTPOINT <arguments>` on node 0.
  CommandResult run_on_mount(const std::string& command, const std::string& arguments = "") {
    return run_rollfs(fmt::format("{} {} {}", command, get_path(0).string(), arguments));
  }

  nlohmann::json get_upgrade_status() {
    return nlohmann::json::parse(run_on_mount("upgrade status", "--json").output);
  }

  std::string get_node_name(size_t index) { return get_status(index).at("name"); }
};

TEST_F(UpgradeCommandTest, ListsAndForgetsAnAbsentNode) {
  ASSERT_TRUE(start_cluster(2));
  ASSERT_TRUE(wait_for_members(0, 2));
  const std::string name = get_node_name(1);
  EXPECT_TRUE(has_failed_with(run_on_mount("node forget", name), "is a member"));
  EXPECT_TRUE(has_failed_with(run_on_mount("node forget", "unknown"), "named 'unknown'"));

  ASSERT_TRUE(apply_node_action(1, "stop"));
  ASSERT_TRUE(wait_for_members(0, 1));
  EXPECT_THAT(run_on_mount("upgrade status").output, ContainsRegex("- +absent +- +1.3.* " + name));
  const nlohmann::json nodes = get_upgrade_status().at("nodes");
  ASSERT_EQ(nodes.size(), 2);
  EXPECT_EQ(nodes[0].at("software_version"), ROLLFS_VERSION);
  EXPECT_EQ(nodes[1].at("state"), "absent");

  EXPECT_TRUE(has_succeeded(run_on_mount("node forget", name)));
  EXPECT_EQ(get_upgrade_status().at("nodes").size(), 1);
}

TEST_F(UpgradeCommandTest, EvictsAndForgetsANodeWhoseNameIsNotUtf8) {
  const std::string name = "caf\xe9";
  ASSERT_TRUE(start_cluster(2));
  ASSERT_TRUE(apply_node_action(1, "stop"));
  ASSERT_TRUE(apply_node_action(1, "start -o name=" + name));
  ASSERT_TRUE(wait_for_members(0, 2));
  EXPECT_TRUE(has_succeeded(run_on_mount("node evict", name)));
  ASSERT_TRUE(wait_for_members(0, 2));
  ASSERT_TRUE(wait_for_members(1, 2));

  ASSERT_TRUE(apply_node_action(1, "stop"));
  ASSERT_TRUE(wait_for_members(0, 1));
  EXPECT_THAT(run_on_mount("upgrade status").output, ContainsRegex("absent.*caf"));
  EXPECT_TRUE(has_succeeded(run_on_mount("node forget", name)));
  EXPECT_THAT(run_on_mount("upgrade status").output, testing::Not(ContainsRegex("caf")));
}

TEST_F(UpgradeCommandTest, RejectsInvalidTargets) {
  ASSERT_TRUE(start_cluster(1, "--size 64G -o max_protocol=1.3"));
  const nlohmann::json status = get_upgrade_status();
  EXPECT_EQ(status.at("protocol_version"), "1.3");
  EXPECT_TRUE(has_failed_with(run_on_mount("upgrade finalize", "--to 9.0"),
                              "protocol 9.0: member '.*' supports 1.3"));
  EXPECT_TRUE(has_failed_with(run_on_mount("upgrade finalize", "--to 0.9"), "0.9 is older"));
  EXPECT_TRUE(has_failed_with(run_on_mount("upgrade finalize", "--to x"), "MAJOR.MINOR"));
  EXPECT_TRUE(has_failed_with(run_on_mount("upgrade rollback"), "older than the active version"));
  EXPECT_THAT(run_on_mount("upgrade finalize", "--to 1.3").output, ContainsRegex("already active"));
  EXPECT_EQ(get_upgrade_status(), status);
}

TEST_F(UpgradeCommandTest, RollsBackAndFinalizesAroundANodeWithMaxProtocol) {
  ASSERT_TRUE(start_cluster(2, "--size 64G"));
  write_file(get_path(1, "file"), "1.4");
  ASSERT_TRUE(apply_node_action(1, "stop"));
  EXPECT_TRUE(has_failed_with(run_cluster_command("node", "1 start -o max_protocol=1.3"),
                              "uses protocol version 1.4, the joining node supports 1.3"));
  EXPECT_THAT(run_on_mount("upgrade rollback").output, ContainsRegex("from 1.4 to 1.3"));
  ASSERT_TRUE(apply_node_action(1, "start -o max_protocol=1.3"));
  EXPECT_EQ(read_file(get_path(1, "file")), "1.4");
  write_file(get_path(1, "file"), "1.3");

  ASSERT_TRUE(wait_for_members(0, 2));
  const std::string name = get_node_name(1);
  EXPECT_EQ(get_upgrade_status().at("finalize").at("blocking_nodes").at(0).at("name"), name);
  EXPECT_THAT(run_on_mount("upgrade status").output,
              ContainsRegex("finalize to 1.4: blocked by\n  " + name));
  EXPECT_TRUE(has_failed_with(run_on_mount("upgrade finalize"), "member '" + name));

  ASSERT_TRUE(apply_node_action(1, "stop"));
  ASSERT_TRUE(apply_node_action(1, "start"));
  EXPECT_THAT(run_on_mount("upgrade finalize").output, ContainsRegex("from 1.3 to 1.4"));
  EXPECT_EQ(get_status(1).at("protocol_version"), "1.4");
  EXPECT_EQ(read_file(get_path(0, "file")), "1.3");
}

TEST_F(UpgradeCommandTest, EvictsAMemberWhichThenRejoins) {
  ASSERT_TRUE(start_cluster(2));
  ASSERT_TRUE(wait_for_members(0, 2));
  write_file(get_path(1, "file"), "data");
  EXPECT_TRUE(has_failed_with(run_on_mount("node evict", "7"), "no member has .* '7'"));
  EXPECT_TRUE(has_succeeded(run_on_mount("node evict", get_node_name(1))));
  EXPECT_EQ(read_file(get_path(0, "file")), "data");
  ASSERT_TRUE(wait_for_members(0, 2));
  ASSERT_TRUE(wait_for_members(1, 2));
  EXPECT_EQ(get_status(1).at("rejoin_count"), 1);
}

}  // namespace
}  // namespace rollfs
