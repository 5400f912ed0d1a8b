// `rollfs locks`, `orphans`, `top` and `metrics` on real mounts.
#include <sys/file.h>
#include <sys/mman.h>

#include <future>

#include "mount/cluster_fixture.h"
#include "node/control/control_client.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;
using testing::ContainsRegex;
using testing::HasSubstr;

class MonitoringTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(3));
  }

  [[nodiscard]] std::string run_on_node(size_t index, const std::string& command) const {
    const CommandResult result = run_rollfs(command + " " + get_path(index).string());
    EXPECT_TRUE(has_succeeded(result));
    return result.output;
  }

  // Repeats `command` until the list `key` of its JSON output has an element that `is_expected`.
  [[nodiscard]] Json wait_for_entry(size_t index, const std::string& command,
                                    const std::string& key,
                                    const std::function<bool(const Json&)>& is_expected) const {
    Json listing;
    Json result;
    const auto find_entry = [&] {
      listing = Json::parse(run_on_node(index, command + " --json"));
      const auto entry = std::ranges::find_if(listing.at(key), is_expected);
      result = entry == listing.at(key).end() ? Json() : *entry;
      return !result.is_null();
    };
    EXPECT_TRUE(wait_until(find_entry, kRecoveryTimeout)) << listing;
    return result;
  }

  [[nodiscard]] Json get_node_id(size_t index) const { return get_status(index).at("node_id"); }
};

TEST_F(MonitoringTest, NamesProcessThatBlocksFlockOfAnotherNode) {
  ASSERT_SYSCALL(::mkdir(get_path(0, "shots").c_str(), 0755));
  FileDescriptor holder = open_file(get_path(0, "shots/é\x1b.lock"), O_RDWR | O_CREAT);
  ASSERT_SYSCALL(::flock(holder.get(), LOCK_EX));
  EXPECT_EQ(Json::parse(run_on_node(2, "locks --blocked --json")).at("locks"), Json::array());
  EXPECT_THAT(run_on_node(0, "locks"), ContainsRegex("flock:[0-9]+ +- +- "));

  const FileDescriptor waiter = open_file(get_path(1, "shots/é\x1b.lock"), O_RDWR);
  auto acquisition = std::async(std::launch::async, [&] { return ::flock(waiter.get(), LOCK_SH); });
  Json lock = wait_for_entry(2, "locks --blocked", "locks",
                             [](const Json& entry) { return entry.at("type") == "flock"; });
  EXPECT_EQ(lock["path"], "/shots/é\x1b.lock");
  EXPECT_EQ(lock["waiters"][0]["node_id"], get_node_id(1));
  EXPECT_EQ(lock["waiters"][0]["blocked_by"][0]["node_id"], get_node_id(0));
  EXPECT_EQ(lock["waiters"][0]["blocked_by"][0]["pid"], ::getpid());
  EXPECT_THAT(run_on_node(2, "locks --blocked"), HasSubstr("/shots/é\\x1b.lock\n"));
  holder = {};
  EXPECT_EQ(acquisition.get(), 0);
}

TEST_F(MonitoringTest, NamesIsolatedNodeThatBlocksRead) {
  const size_t reader_index = find_coordinator(3);
  const size_t writer_index = (reader_index + 1) % 3;
  const Json writer_id = get_node_id(writer_index);
  const FileDescriptor writer = open_file(get_path(writer_index, "frame"), O_RDWR | O_CREAT);
  const FileDescriptor reader = open_file(get_path(reader_index, "frame"), O_RDONLY);
  write_at(writer, 0, "head");  // The first write can be pushed to the reader.
  write_at(writer, 0, "data");
  ASSERT_TRUE(apply_node_action(writer_index, "isolate"));

  auto data = std::async(std::launch::async, [&] { return read_at(reader, 0, 4); });
  Json lock = wait_for_entry(reader_index, "locks --blocked", "locks",
                             [](const Json& entry) { return entry.at("type") == "inode"; });
  EXPECT_EQ(lock["path"], "/frame");
  // Which of the two applies depends on whether the writer was the master of the lock.
  const Json blockers = lock["unreported_nodes"].empty() ? lock["waiters"][0]["blocked_by"]
                                                         : lock["unreported_nodes"];
  EXPECT_THAT(blockers.dump(), HasSubstr("\"node_id\":" + writer_id.dump())) << lock;
  ASSERT_TRUE(apply_node_action(writer_index, "reconnect"));
  EXPECT_EQ(data.get(), "data");
}

TEST_F(MonitoringTest, NamesProcessesThatKeepOrphans) {
  constexpr size_t kSize = 12345;
  write_file(get_path(0, "opened"), generate_data(1, kSize));
  write_file(get_path(0, "mapped"), generate_data(2, kSize));
  FileDescriptor file = open_file(get_path(1, "opened"), O_RDONLY);
  void* mapping = ::mmap(nullptr, kSize, PROT_READ, MAP_PRIVATE,
                         open_file(get_path(1, "mapped"), O_RDONLY).get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  for (const std::string name : {"opened", "mapped"}) {
    ASSERT_SYSCALL(::unlink(get_path(0, name).c_str()));
    Json orphan = wait_for_entry(2, "orphans", "orphans", [&](const Json& entry) {
      return entry.at("path") == get_path(1, name).string() && entry.at("holders").size() == 1;
    });
    EXPECT_EQ(orphan["size"], kSize);
    EXPECT_EQ(orphan["responsible_node_id"], get_node_id(0));
    EXPECT_EQ(orphan["holders"][0]["node_id"], get_node_id(1));
    EXPECT_EQ(orphan["holders"][0]["pid"], ::getpid());
  }
  EXPECT_THAT(run_on_node(2, "orphans"),
              ContainsRegex("12.1 KiB .* root .* mount_test .*/opened\n"));
  file = {};
  ASSERT_SYSCALL(::munmap(mapping, kSize));
  EXPECT_TRUE(wait_until(
      [&] { return Json::parse(run_on_node(2, "orphans --json")).at("orphans").empty(); },
      kRecoveryTimeout));
}

TEST_F(MonitoringTest, ReportsCountersAndDeadDaemon) {
  write_file(get_path(0, "file"), generate_data(1, 5000));
  const std::string label = fmt::format("{{mountpoint=\"{}\"", get_path(0).string());
  const std::string metrics = run_on_node(0, "metrics");
  EXPECT_THAT(metrics, HasSubstr("\nrollfs_members" + label + "} 3\n"));
  EXPECT_THAT(metrics, HasSubstr("\nrollfs_written_bytes_total" + label + "} 5000\n"));
  EXPECT_THAT(metrics, HasSubstr("\nrollfs_requests_total" + label + ",operation=\"create\"} 1\n"));
  EXPECT_EQ(Json::parse(run_on_node(1, "top --count 1 --interval 100ms --json")).at("nodes").size(),
            3);

  // A peer that is cut off stays a member for 7 s.
  ASSERT_TRUE(apply_node_action(2, "isolate"));
  EXPECT_THAT(run_on_node(1, "orphans"), HasSubstr("No answer from node " + get_node_id(2).dump()));
  ASSERT_TRUE(apply_node_action(2, "reconnect"));

  ASSERT_TRUE(apply_node_action(0, "kill"));
  const Path output_path = get_directory() / "rollfs.prom";
  EXPECT_EQ(run_on_node(0, "metrics --output " + output_path.string()), "");
  EXPECT_THAT(read_file(output_path), HasSubstr("\nrollfs_up" + label + "} 0\n"));
  ASSERT_TRUE(apply_node_action(0, "start"));
}

TEST_F(MonitoringTest, RejectsMalformedQueries) {
  const auto send_query = [&](const Json& query, const Json& node_id) {
    return get_error_code(
        call_daemon(get_path(0), {{"command", "inspect"}, {"query", query}, {"node_id", node_id}}));
  };
  const Json peer = get_node_id(1);
  EXPECT_EQ(send_query({{"name", "activity"}}, peer), 0);
  EXPECT_EQ(send_query({{"name", "activity"}}, 99), ENOENT);
  EXPECT_EQ(send_query({{"name", "activity"}}, "one"), EINVAL);
  EXPECT_EQ(send_query(7, peer), EINVAL);
  EXPECT_EQ(send_query({{"name", "other"}}, peer), EOPNOTSUPP);
  EXPECT_EQ(send_query({{"name", "lock_states"}, {"keys", {1, 2}}}, peer), EINVAL);
  EXPECT_EQ(send_query({{"name", "lock_states"}, {"keys", {{999, 2}, {8, -1}}}}, peer), 0);
  EXPECT_EQ(send_query({{"name", "open_files"}, {"inodes", std::vector<int>(1001)}}, peer), E2BIG);
}

}  // namespace
}  // namespace rollfs
