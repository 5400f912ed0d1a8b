// `rollfs grow` on real mounts.
#include <fcntl.h>

#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

class GrowCommandTest : public ClusterFixture {};

TEST_F(GrowCommandTest, ExtendsMountedVolume) {
  ASSERT_TRUE(start_cluster(2, "--size 64M"));
  const FileDescriptor file = open_file(get_path(1, "file"), O_CREAT | O_RDWR);
  const std::string command = "grow " + get_path(0).string();
  EXPECT_THAT(run_rollfs(command).output, testing::HasSubstr("nothing to add"));

  ASSERT_TRUE(has_succeeded(run_cluster_command("grow-disk", "--size 1G")));
  const CommandResult result = run_rollfs(command + " --json");
  ASSERT_TRUE(has_succeeded(result));
  EXPECT_EQ(nlohmann::json::parse(result.output).at("device_size"), kGiB);
  EXPECT_GT(get_free_size(get_path(1)), 900 * kMiB);
  const std::string data = generate_data(1, 80 * kMiB);
  write_at(file, 0, data);
  EXPECT_TRUE(is_same_data(read_file(get_path(0, "file")), data));

  ASSERT_TRUE(apply_node_action(0, "stop"));
  ASSERT_TRUE(apply_node_action(0, "start"));
  EXPECT_TRUE(is_same_data(read_file(get_path(0, "file")), data));
}

}  // namespace
}  // namespace rollfs
