// Who uses a volume: `rollfs usage`, and the users and processes of `rollfs top`.
#include "mount/cluster_fixture.h"
#include "mount/other_user.h"
#include "mount/write_load.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;
using testing::ContainsRegex;
using UsageTest = ClusterFixture;

Json make_total(uint64_t size, uint64_t inode_count, Json fields = Json::object()) {
  fields.update({{"allocated_bytes", size}, {"inode_count", inode_count}});
  return fields;
}

// Returns null if no element of `list` has that `uid`.
Json find_user(const Json& list, uid_t user_id) {
  const auto entry =
      std::ranges::find_if(list, [&](const Json& item) { return item.at("uid") == user_id; });
  return entry == list.end() ? Json() : *entry;
}

TEST_F(UsageTest, ReportsSpaceByUserAndDirectoryOnlineAndOffline) {
  ASSERT_TRUE(start_cluster(2));
  create_directories(get_path(0, "shots/deep/deeper"));
  create_directory(get_path(1, "é\x1b\xff"));
  write_file(get_path(1, "shots/deep/deeper/large"), generate_data(1, kMiB));
  ASSERT_SYSCALL(::chown(get_path(1, "shots/deep/deeper/large").c_str(), kUser, kGroup));
  create_hard_link(get_path(0, "shots/deep/deeper/large"), get_path(0, "shots/link"));
  write_at(open_file(get_path(0, "é\x1b\xff/sparse"), O_WRONLY | O_CREAT), kGiB,
           generate_data(2, 8 * kKiB));
  write_file(get_path(0, "file"), "data");
  FileDescriptor scratch = open_file(get_path(1), O_RDWR | O_TMPFILE);
  write_at(scratch, 0, generate_data(3, 16 * kKiB));
  ASSERT_SYSCALL(::fsync(scratch.get()));

  Json online = Json::parse(run_rollfs("usage --json " + get_path(0).string()).output);
  const Json directories = {make_total(kMiB, 4, {{"name", "shots"}}),
                            make_total(8 * kKiB, 2, {{"name", "é\x1b\uFFFD"}}),
                            make_total(4 * kKiB, 2, {{"name", "."}})};
  const Json users = {make_total(kMiB, 1, {{"uid", kUser}, {"user", std::to_string(kUser)}}),
                      make_total(28 * kKiB, 8, {{"uid", 0}, {"user", "root"}})};
  EXPECT_EQ(online.at("largest_files").size(), 3);
  online.erase("largest_files");
  EXPECT_EQ(online, make_total(kMiB + (28 * kKiB), 9,
                               {{"directories", directories},
                                {"users", users},
                                {"unnamed", make_total(16 * kKiB, 1)}}));
  EXPECT_THAT(run_rollfs("usage " + get_disk_url()).output,
              ContainsRegex(R"(8.0 KiB +2 +/é\\x1b)"));

  scratch = {};
  ASSERT_TRUE(apply_node_action(0, "stop"));
  ASSERT_TRUE(apply_node_action(1, "stop"));
  const Json offline = Json::parse(run_rollfs("usage --json " + get_disk_url()).output);
  EXPECT_EQ(offline.at("directories"), directories);
  EXPECT_EQ(offline.at("unnamed"), make_total(0, 0));
  EXPECT_TRUE(
      has_failed_with(run_rollfs("usage " + get_path(0).string()), "neither a block device"));
}

TEST_F(UsageTest, ReportsASubtreeToADepthWithItsLargestFiles) {
  ASSERT_TRUE(start_cluster(1));
  create_directories(get_path(0, "shows/alpha/shot/cache"));
  write_file(get_path(0, "outside"), generate_data(1, kMiB));
  write_file(get_path(0, "shared"), generate_data(2, 64 * kKiB));
  create_hard_link(get_path(0, "shared"), get_path(0, "shows/alpha/shot/cache/link"));
  write_file(get_path(0, "shows/alpha/scene"), generate_data(3, 8 * kKiB));
  write_file(get_path(0, "shows/notes"), "data");
  const FileDescriptor scratch = open_file(get_path(0, "shows/scratch"), O_RDWR | O_CREAT);
  write_at(scratch, 0, generate_data(4, 16 * kKiB));
  ASSERT_SYSCALL(::unlink(get_path(0, "shows/scratch").c_str()));

  const std::string command = "usage --json " + get_path(0, "shows").string();
  const Json report = Json::parse(run_rollfs(command + " --depth 2 --files 2").output);
  const auto make_file = [](uint64_t size, const char* path) {
    return Json{{"allocated_bytes", size}, {"path", path}, {"uid", 0}, {"user", "root"}};
  };
  const Json directories = {make_total(72 * kKiB, 5, {{"name", "alpha"}}),
                            make_total(64 * kKiB, 3, {{"name", "alpha/shot"}}),
                            make_total(4 * kKiB, 2, {{"name", "."}})};
  const Json files = {make_file(64 * kKiB, "alpha/shot/cache/link"),
                      make_file(8 * kKiB, "alpha/scene")};
  const Json users = Json::array({make_total(92 * kKiB, 8, {{"uid", 0}, {"user", "root"}})});
  EXPECT_EQ(report, make_total(92 * kKiB, 8,
                               {{"directories", directories},
                                {"largest_files", files},
                                {"users", users},
                                {"unnamed", make_total(16 * kKiB, 1)}}));
  EXPECT_TRUE(has_failed_with(run_rollfs(command + "/notes"), "is not a directory"));
}

TEST_F(UsageTest, CountsAnUnchangedTreeExactlyBesideWriters) {
  constexpr uint64_t kFileCount = 300;
  ASSERT_TRUE(start_cluster(2));
  create_directory(get_path(0, "assets"));
  for (uint64_t index = 0; index < kFileCount; ++index) {
    write_file(get_path(0, fmt::format("assets/{}", index)), "data");
  }
  const std::array loads{WriteLoad(get_path(0), 0), WriteLoad(get_path(1), 1)};
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(loads[round % 2].wait_for_progress());
    const CommandResult result = run_rollfs("usage --json " + get_disk_url());
    ASSERT_TRUE(has_succeeded(result));
    EXPECT_THAT(
        Json::parse(result.output).at("directories").get<std::vector<Json>>(),
        testing::Contains(make_total(kFileCount * 4 * kKiB, kFileCount + 1, {{"name", "assets"}})));
  }
}

TEST_F(UsageTest, TopAttributesTheWritesOfAThreadToItsUserAndProcess) {
  ASSERT_TRUE(start_cluster(2));
  const FileDescriptor file = open_file(get_path(1, "file"), O_WRONLY | O_CREAT);
  const std::jthread writer([&](const std::stop_token& stop_token) {
    ::pthread_setname_np(::pthread_self(), "writer");
    while (!stop_token.stop_requested()) {
      run_as_user([&] { write_at(file, 0, std::string(1000, 'x')); });
    }
  });
  const std::string command = "top --count 1 --interval 500ms " + get_path(0).string();
  Json report;
  Json user;
  const auto lists_writes = [&] {
    report = Json::parse(run_rollfs(command + " --json").output);
    user = find_user(report.at("users"), kUser);
    return !user.is_null() && user.at("written_bytes_per_second") > 0;
  };
  ASSERT_TRUE(wait_until(lists_writes, kRecoveryTimeout)) << report;
  Json process = find_user(report.at("processes"), kUser);
  EXPECT_EQ(process["pid"], ::getpid());
  EXPECT_EQ(process["command"], "mount_test");
  EXPECT_EQ(process["name"], "node-1");
  EXPECT_EQ(user["read_bytes_per_second"], 0);
  EXPECT_EQ(user["written_bytes_per_second"], report["nodes"][0]["written_bytes_per_second"]);
  EXPECT_EQ(user["written_bytes_per_second"], process["written_bytes_per_second"]);
  const auto has_process_row =
      ContainsRegex(fmt::format("{} +mount_test +[0-9]+ .node-1, pid {}", kUser, ::getpid()));
  EXPECT_TRUE(
      wait_until([&] { return testing::Value(run_rollfs(command).output, has_process_row); },
                 kRecoveryTimeout));
}

}  // namespace
}  // namespace rollfs
