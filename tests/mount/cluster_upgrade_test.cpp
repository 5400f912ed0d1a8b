// `rollfs upgrade cluster` on real mounts.
#include "mount/cluster_fixture.h"
#include "support/temporary_directory.h"

namespace rollfs {
namespace {

using testing::ElementsAre;

class ClusterUpgradeTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 3;

  void SetUp() override {
    ClusterFixture::SetUp();
    for (const char* name : {"old", "new"}) {
      std::filesystem::copy_file(ROLLFS_EXECUTABLE, get_binary_path(name));
      ASSERT_SYSCALL(::chmod(get_binary_path(name).c_str(), 0755));
    }
  }

  [[nodiscard]] Path get_binary_path(const std::string& name) const {
    return binaries_.get_path() / name;
  }

  void start_nodes(const std::string& options = "") {
    install_binary("old");
    ASSERT_TRUE(start_cluster(
        kNodeCount,
        fmt::format("--size 64G --binary '{}' {}", get_binary_path("rollfs").string(), options)));
  }

  // As a package manager does.
  void install_binary(const std::string& source, const std::string& target = "rollfs") const {
    std::filesystem::remove(get_binary_path(target));
    std::filesystem::create_hard_link(get_binary_path(source), get_binary_path(target));
  }

  void restart_node(size_t index, const Path& binary) const {
    ASSERT_TRUE(apply_node_action(index, "stop"));
    ASSERT_TRUE(apply_node_action(index, fmt::format("start --binary '{}'", binary.string())));
    ASSERT_TRUE(wait_for_members(0, kNodeCount));
  }

  [[nodiscard]] std::vector<size_t> list_upgraded_nodes() const {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < kNodeCount; ++index) {
      const pid_t daemon_id = get_status(index).at("pid");
      if (std::filesystem::equivalent(fmt::format("/proc/{}/exe", daemon_id),
                                      get_binary_path("new"))) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  // Returns the number of nodes that the command has changed.
  [[nodiscard]] size_t upgrade_all_nodes() const {
    const CommandResult result = run_on_mount(0, "upgrade cluster --json");
    EXPECT_TRUE(has_succeeded(result));
    const nlohmann::json nodes = nlohmann::json::parse(result.output).at("nodes");
    EXPECT_EQ(nodes.size(), kNodeCount);
    EXPECT_THAT(list_upgraded_nodes(), ElementsAre(0, 1, 2));
    return std::ranges::count_if(
        nodes, [](const nlohmann::json& node) { return node.at("was_upgraded").get<bool>(); });
  }

  void expect_refusal(const std::string& cause) const {
    EXPECT_TRUE(has_failed_with(run_on_mount(0, "upgrade cluster"), cause));
    EXPECT_THAT(list_upgraded_nodes(), ElementsAre());
  }

 private:
  TemporaryDirectory binaries_;
};

TEST_F(ClusterUpgradeTest, KeepsOpenOrphansAndSkipsCurrentNodes) {
  ASSERT_NO_FATAL_FAILURE(start_nodes());
  const FileDescriptor orphan = open_file(get_path(1, "orphan"), O_CREAT | O_RDWR);
  std::filesystem::remove(get_path(1, "orphan"));
  ASSERT_EQ(::write(orphan.get(), "data", 4), 4);
  install_binary("new");
  EXPECT_EQ(upgrade_all_nodes(), kNodeCount);
  EXPECT_EQ(read_file(fmt::format("/proc/self/fd/{}", orphan.get())), "data");
  EXPECT_EQ(upgrade_all_nodes(), 0U);
}

TEST_F(ClusterUpgradeTest, StopsAtABrokenBinaryAndResumes) {
  ASSERT_NO_FATAL_FAILURE(start_nodes());
  install_binary("old", "second");
  ASSERT_NO_FATAL_FAILURE(restart_node(2, get_binary_path("second")));
  std::filesystem::copy_file("/bin/false", get_binary_path("broken"));
  install_binary("broken", "second");
  install_binary("new");
  EXPECT_TRUE(
      has_failed_with(run_on_mount(0, "upgrade cluster"), "stopped at .*second.*keeps serving"));
  EXPECT_THAT(list_upgraded_nodes(), ElementsAre(1));
  install_binary("new", "second");
  EXPECT_EQ(upgrade_all_nodes(), 2U);
}

TEST_F(ClusterUpgradeTest, RefusesABinaryThatAnotherUserCanChange) {
  ASSERT_NO_FATAL_FAILURE(start_nodes());
  std::filesystem::create_directory(get_binary_path("release"));
  install_binary("new", "release/rollfs");
  std::filesystem::remove(get_binary_path("rollfs"));
  std::filesystem::create_symlink("release/rollfs", get_binary_path("rollfs"));
  for (const std::string name : {"release", "release/rollfs"}) {
    const Path path = get_binary_path(name);
    ASSERT_SYSCALL(::chmod(path.c_str(), 0775));
    expect_refusal(name + " has mode 775");
    ASSERT_SYSCALL(::chmod(path.c_str(), 0755));
    if (::geteuid() == 0) {
      ASSERT_SYSCALL(::chown(path.c_str(), 1234, 0));
      expect_refusal(name + " belongs to user 1234");
      ASSERT_SYSCALL(::chown(path.c_str(), 0, 0));
    }
  }
  EXPECT_EQ(upgrade_all_nodes(), kNodeCount);
}

TEST_F(ClusterUpgradeTest, UpgradesAMemberOfThePreviousRelease) {
  ASSERT_NO_FATAL_FAILURE(start_nodes("-o max_protocol=1.3"));
  std::filesystem::copy_file(ROLLFS_PREVIOUS_EXECUTABLE, get_binary_path("previous"));
  install_binary("previous");
  ASSERT_NO_FATAL_FAILURE(restart_node(1, get_binary_path("rollfs")));
  ASSERT_EQ(get_status(1).at("software_version"), ROLLFS_PREVIOUS_VERSION);
  install_binary("new");
  EXPECT_EQ(upgrade_all_nodes(), kNodeCount);
}

}  // namespace
}  // namespace rollfs
