// `rollfs snapshot` on real mounts.
#include "mount/cluster_fixture.h"
#include "mount/locking_process.h"
#include "mount/other_user.h"
#include "mount/write_load.h"
#include "node/control/control_client.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;
using testing::ContainsRegex;

class SnapshotCommandTest : public ClusterFixture {
 protected:
  CommandResult run_snapshot(const std::string& command, const std::string& arguments = "") {
    return run_rollfs(fmt::format("snapshot {} {} {}", command, get_path(0).native(), arguments));
  }
  Json list_snapshots() { return Json::parse(run_snapshot("list", "--json").output); }
};

TEST_F(SnapshotCommandTest, SnapshotSurvivesAKillAnUpgradeAndMaintenance) {
  ASSERT_TRUE(start_cluster(3));
  const std::string data = generate_data(1, 4 * kMiB);
  write_file(get_path(1, "scene"), data);
  WriteLoad load(get_path(2), 2);
  ASSERT_TRUE(load.wait_for_progress());
  ASSERT_TRUE(has_succeeded(run_snapshot("create", "'day 1'")));
  write_file(get_path(2, "scene"), "second");
  ASSERT_TRUE(apply_node_action(2, "kill"));
  std::ignore = load.stop();
  ASSERT_TRUE(has_succeeded(run_snapshot("create", "day2")));
  const FileDescriptor old_scene = open_file(get_path(1, ".snapshots/day 1/scene"), O_RDONLY);
  ASSERT_TRUE(has_succeeded(run_on_mount(1, "upgrade node --binary " ROLLFS_EXECUTABLE)));
  write_file(get_path(1, "scene"), "third");
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "scrub start --wait")));
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "trim")));
  EXPECT_TRUE(is_same_data(read_all(old_scene), data));
  EXPECT_EQ(read_file(get_path(0, ".snapshots/day2/scene")), "second");
  load.verify_durable_files(get_path(0, ".snapshots/day2"));

  // These commands omit what a busy daemon cannot provide in time.
  EXPECT_TRUE(
      wait_until([&] { return list_snapshots()["snapshots"][0]["retained_bytes"] >= data.size(); },
                 kRecoveryTimeout));
  EXPECT_TRUE(wait_until(
      [&] {
        return testing::Value(run_on_mount(1, "metrics").output,
                              ContainsRegex("rollfs_snapshots[^ ]+ 2\n"));
      },
      kRecoveryTimeout));
  EXPECT_THAT(run_snapshot("list").output, ContainsRegex("MiB  day 1\n.* day2\n"));
  ASSERT_TRUE(has_succeeded(run_snapshot("destroy", "'day 1'")));
  EXPECT_EQ(get_open_error(get_path(1, ".snapshots/day 1/scene"), O_RDONLY), ENOENT);
  EXPECT_TRUE(
      wait_until([&] { return list_snapshots()["retained_bytes"] < kMiB; }, kRecoveryTimeout));
}

TEST_F(SnapshotCommandTest, NamesTheCauseOfEachRefusal) {
  ASSERT_TRUE(start_cluster(1));
  ASSERT_TRUE(has_succeeded(run_snapshot("create", "first")));
  EXPECT_TRUE(has_failed_with(run_snapshot("create", "first"), "'first' already exists"));
  EXPECT_TRUE(has_failed_with(run_snapshot("create", "a/b"), "cannot contain '/'"));
  EXPECT_TRUE(has_failed_with(run_snapshot("create", "''"), "1 to 255 bytes"));
  EXPECT_TRUE(has_failed_with(run_snapshot("create", "\xff"), "valid UTF-8"));
  EXPECT_TRUE(has_failed_with(run_snapshot("destroy", "second"), "no snapshot 'second'"));
  EXPECT_TRUE(has_failed_with(run_snapshot("schedule", "--hourly -1"), "not in range"));
  EXPECT_TRUE(has_failed_with(run_snapshot("schedule", "--hourly 200 --daily 56"), "at most 255"));
  for (const char* command : {"snapshot_create", "snapshot_destroy", "snapshot_schedule"}) {
    const LockingProcess caller([&] {
      const Json request{{"command", command}, {"name", "first"}, {"waits", false}};
      return ::setuid(kUser) != 0 ? errno : get_error_code(call_daemon(get_path(0), request));
    });
    EXPECT_EQ(caller.wait_for_result(), EACCES) << command;
  }
  EXPECT_EQ(list_snapshots()["snapshots"].size(), 1);
  ASSERT_TRUE(has_succeeded(run_snapshot("schedule", "--hourly 24")));
  EXPECT_EQ(run_snapshot("schedule", "--weekly 8").output, "schedule: keeps 24 hourly, 8 weekly\n");
}

}  // namespace
}  // namespace rollfs
