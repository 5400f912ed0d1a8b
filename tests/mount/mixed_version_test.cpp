// Clusters of this binary and the previous release, which the build compiles from its commit.
#include <sys/file.h>

#include <list>
#include <regex>

#include "mount/cluster_fixture.h"
#include "mount/write_load.h"
#include "support/shared_mapping.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 3;

struct Release {
  std::string version;
  std::string executable;
};

class MixedVersionTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(
        start_cluster(kNodeCount, fmt::format("--size 64G --binary '{}'", old_.executable)));
    ASSERT_EQ(get_status(0).at("software_version"), old_.version);
  }

  [[nodiscard]] testing::AssertionResult start_node(size_t index, const Release& release) const {
    return apply_node_action(index, fmt::format("start --binary '{}'", release.executable));
  }

  void remount_node(size_t index, const Release& release) const {
    ASSERT_TRUE(apply_node_action(index, "stop"));
    ASSERT_TRUE(start_node(index, release));
    EXPECT_EQ(get_status(index).at("software_version"), release.version);
  }

  [[nodiscard]] CommandResult run_upgrade_command(const std::string& command, size_t index,
                                                  const std::string& options = "") const {
    return run_rollfs(
        fmt::format("upgrade {} '{}' {}", command, get_path(index).string(), options));
  }

  [[nodiscard]] CommandResult run_live_upgrade(size_t index, const Release& release) const {
    return run_upgrade_command("node", index, fmt::format("--binary '{}'", release.executable));
  }

  void upgrade_node(size_t index, const Release& release) const {
    ASSERT_TRUE(has_succeeded(run_live_upgrade(index, release)));
    EXPECT_EQ(get_status(index).at("software_version"), release.version);
  }

  void change_version(const std::string& command, const std::string& expected_version) const {
    ASSERT_TRUE(has_succeeded(run_upgrade_command(command, 0)));
    EXPECT_EQ(get_status(0).at("protocol_version"), expected_version);
  }

  // Makes every lock of the files move between all nodes.
  void exchange_files(size_t round_count) const {
    for (size_t round = 0; round < round_count; ++round) {
      const std::string name = fmt::format("exchange-{}", round);
      for (size_t index = 0; index < kNodeCount; ++index) {
        const std::string data = generate_data(round, 100 + index);
        write_file(get_path(index, name), data);
        const Path path = get_path((index + 1) % kNodeCount, name);
        EXPECT_EQ(get_attributes(path).st_size, data.size());
        EXPECT_TRUE(is_same_data(read_file(path), data));
      }
    }
  }

  // Makes the nodes take turns in a new directory, whose bucket then has a lock and a value.
  void share_directory(const std::string& name) const {
    create_directory(get_path(0, name));
    for (size_t index = 0; index < 10 * kNodeCount; ++index) {
      write_file(get_path(index % kNodeCount, fmt::format("{0}/{0}.exr", name)), "");
      ASSERT_SYSCALL(
          ::unlink(get_path((index + 1) % kNodeCount, fmt::format("{0}/{0}.exr", name)).c_str()));
    }
  }

  // Returns true if the node has replayed at least one sector.
  [[nodiscard]] bool has_replayed_a_log(size_t index) const {
    return std::regex_search(read_file(get_directory() / fmt::format("logs/node-{}.log", index)),
                             std::regex("replayed the log of slot [0-9]+: [1-9]"));
  }

  // Calls `check_upgraded_cluster` between the last upgrade and the first return.
  void check_live_upgrade_and_return(
      const std::function<void(const std::function<void()>& check_applications)>&
          check_upgraded_cluster);

  Release old_{ROLLFS_PREVIOUS_VERSION, ROLLFS_PREVIOUS_EXECUTABLE};
  const Release new_{ROLLFS_VERSION, ROLLFS_EXECUTABLE};
};

void MixedVersionTest::check_live_upgrade_and_return(
    const std::function<void(const std::function<void()>& check_applications)>&
        check_upgraded_cluster) {
  const std::string data = generate_data(1, 100'000);
  const FileDescriptor scratch = open_file(get_path(1, "scratch"), O_RDWR | O_CREAT);
  ASSERT_SYSCALL(::unlink(get_path(1, "scratch").c_str()));
  write_at(scratch, 0, data);
  const FileDescriptor locked = open_file(get_path(2, "locked"), O_RDWR | O_CREAT);
  ASSERT_SYSCALL(::flock(locked.get(), LOCK_EX));
  std::list<WriteLoad> loads;
  for (size_t index = 0; index < kNodeCount; ++index) {
    loads.emplace_back(get_path(index), index);
  }
  const auto check_applications = [&] {
    for (const WriteLoad& load : loads) {
      EXPECT_TRUE(load.wait_for_progress(3));
    }
    exchange_files(2);
    EXPECT_TRUE(is_same_data(read_all(scratch), data));
    EXPECT_ERRNO(EWOULDBLOCK,
                 ::flock(open_file(get_path(0, "locked"), O_RDWR).get(), LOCK_EX | LOCK_NB));
  };

  for (size_t index = 0; index < kNodeCount; ++index) {
    upgrade_node(index, new_);
    check_applications();
  }
  check_upgraded_cluster(check_applications);
  for (size_t index = 0; index < kNodeCount; ++index) {
    upgrade_node(index, old_);
    check_applications();
  }

  for (WriteLoad& load : loads) {
    EXPECT_OK(load.stop());
    load.verify_durable_files(get_path(0));
  }
}

TEST_F(MixedVersionTest, UpgradesAndReturnsWithoutUnmounting) {
  check_live_upgrade_and_return([&](const auto& check_applications) {
    change_version("finalize", "1.4");
    EXPECT_TRUE(
        has_failed_with(run_live_upgrade(1, old_), R"(version 1\.4.* supports 1\.2, 1\.3)"));
    check_applications();
    change_version("rollback", "1.3");
  });
}

TEST_F(MixedVersionTest, UpgradesAndReturnsByRemounting) {
  const auto remount_all = [&](const Release& release) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      WriteLoad load(get_path((index + 1) % kNodeCount), index);
      remount_node(index, release);
      EXPECT_TRUE(load.wait_for_progress(3));
      EXPECT_OK(load.stop());
      load.verify_durable_files(get_path(index));
      exchange_files(2);
      for (const std::string& name : list_directory(get_path(index))) {
        ASSERT_SYSCALL(::unlink(get_path(index, name).c_str()));
      }
    }
  };
  remount_all(new_);
  change_version("finalize", "1.4");
  exchange_files(2);
  change_version("rollback", "1.3");
  remount_all(old_);
}

TEST_F(MixedVersionTest, RejoinsAmongOldNodes) {
  remount_node(2, new_);
  ASSERT_TRUE(apply_node_action(2, "isolate"));
  ASSERT_TRUE(wait_for_members(0, kNodeCount - 1));
  ASSERT_TRUE(apply_node_action(2, "reconnect"));
  ASSERT_TRUE(wait_until([&] { return get_status(2).at("rejoin_count") == 1; }, kRecoveryTimeout));
  exchange_files(20);
  share_directory("before");

  upgrade_node(0, new_);
  upgrade_node(1, new_);
  change_version("finalize", "1.4");
  exchange_files(20);
  share_directory("after");

  // A node that joins after the finalize accepts only frames of protocol 1.4.
  remount_node(0, new_);
  exchange_files(2);
  EXPECT_EQ(get_status(0).at("rejoin_count"), 0);
  EXPECT_EQ(get_status(2).at("rejoin_count"), 1);
}

TEST_F(MixedVersionTest, RefusesAForgottenOldNodeAfterFinalize) {
  const std::string name = get_status(2).at("name");
  ASSERT_TRUE(apply_node_action(2, "stop"));
  upgrade_node(0, new_);
  upgrade_node(1, new_);
  EXPECT_TRUE(has_failed_with(run_upgrade_command("finalize", 0), name));
  ASSERT_TRUE(
      has_succeeded(run_rollfs(fmt::format("node forget '{}' '{}'", get_path(0).string(), name))));
  change_version("finalize", "1.4");

  const nlohmann::json before = get_status(0);
  EXPECT_TRUE(has_failed_with(
      run_cluster_command("node", fmt::format("2 start --binary '{}'", old_.executable)),
      R"(uses protocol version 1\.4, the joining node supports 1\.2, 1\.3)"));
  const nlohmann::json after = get_status(0);
  EXPECT_EQ(after.at("view_epoch"), before.at("view_epoch"));
  EXPECT_EQ(after.at("members"), before.at("members"));
}

TEST_F(MixedVersionTest, RefusesProtocol12AndFormat1UntilThePreviousReleaseHasConverted) {
  const std::string refusal = R"(uses protocol version 1\.2.* supports 1\.3, 1\.4; .*finalize)";
  stop_and_check_cluster();
  remove_all(get_directory() / "image");
  ASSERT_TRUE(start_cluster(kNodeCount,
                            fmt::format("--size 64G --format 1 --binary '{}'", old_.executable)));
  change_version("rollback", "1.2");
  ASSERT_TRUE(apply_node_action(2, "stop"));
  ASSERT_TRUE(wait_for_members(0, kNodeCount - 1));
  const nlohmann::json before = get_status(0);
  EXPECT_TRUE(has_failed_with(run_live_upgrade(1, new_), refusal));
  EXPECT_TRUE(has_failed_with(
      run_cluster_command("node", fmt::format("2 start --binary '{}'", new_.executable)),
      "disk format 1.*upgrade convert"));
  EXPECT_EQ(get_status(0).at("view_epoch"), before.at("view_epoch"));
  write_file(get_path(1, "file"), "data");

  change_version("finalize", "1.3");
  EXPECT_TRUE(has_failed_with(run_live_upgrade(1, new_), "disk format 1.*finalize .* --format 2"));
  EXPECT_TRUE(has_failed_with(run_rollfs("upgrade convert " + get_disk_url()), "is in use"));
  ASSERT_TRUE(has_succeeded(run_upgrade_command("finalize", 0, "--format 2")));
  upgrade_node(1, new_);
  ASSERT_TRUE(start_node(2, new_));
  EXPECT_EQ(read_file(get_path(2, "file")), "data");
  exchange_files(2);
  // The command can be repeated on a daemon of either release.
  EXPECT_TRUE(has_succeeded(run_upgrade_command("finalize", 0, "--to 1.3 --format 2")));
  EXPECT_TRUE(has_succeeded(run_upgrade_command("finalize", 1, "--to 1.3 --format 2")));
}

TEST_F(MixedVersionTest, RefusesRelease130ButServesBesideOneThatWasAdmitted) {
  const Release oldest{"1.3.0", Path(old_.executable).replace_filename("rollfs-1.3.0")};
  const std::string refusal = R"(runs rollfs 1\.3\.0.* every node to 1\.3\.1 first)";
  const auto run_start = [&](size_t index, const Release& release) {
    return run_cluster_command("node",
                               fmt::format("{} start --binary '{}'", index, release.executable));
  };
  upgrade_node(2, oldest);
  EXPECT_TRUE(has_failed_with(run_live_upgrade(2, new_), "this mount " + refusal));
  EXPECT_TRUE(has_failed_with(run_live_upgrade(1, new_), "member 'node-2' " + refusal));
  ASSERT_TRUE(apply_node_action(1, "stop"));
  EXPECT_TRUE(has_failed_with(run_start(1, new_), "member 'node-2' " + refusal));

  ASSERT_TRUE(apply_node_action(2, "stop"));
  ASSERT_TRUE(start_node(1, new_));
  EXPECT_TRUE(has_failed_with(run_live_upgrade(1, oldest), refusal));
  ASSERT_TRUE(start_node(2, oldest));  // The coordinator runs the previous release.
  exchange_files(2);
  ASSERT_TRUE(apply_node_action(1, "crash"));
  exchange_files(2);

  ASSERT_TRUE(apply_node_action(2, "stop"));
  upgrade_node(0, new_);
  // The end of node 1's demotion backoff after its crash is a view of its own.
  const auto has_no_suspect = [&] {
    return std::ranges::none_of(get_status(0).at("members"), [](const nlohmann::json& member) {
      return member.at("is_suspect") == true;
    });
  };
  ASSERT_TRUE(wait_until(has_no_suspect, kRecoveryTimeout));
  const nlohmann::json epoch = get_status(0).at("view_epoch");
  EXPECT_TRUE(has_failed_with(run_start(2, oldest), refusal));
  EXPECT_EQ(get_status(0).at("view_epoch"), epoch);
}

TEST_F(MixedVersionTest, KeepsUnwrittenStoresAcrossUpgradesAndReturns) {
  if (!can_map_shared()) {
    GTEST_SKIP() << "MAP_SHARED requires Linux 6.6";
  }
  std::string expected(3 * kNodeCount * kNodeCount, '.');
  write_file(get_path(0, "file"), expected);
  std::list<SharedMapping> mappings;
  for (size_t index = 0; index < kNodeCount; ++index) {
    mappings.emplace_back(open_file(get_path(index, "file"), O_RDWR), expected.size());
  }
  size_t offset = 0;
  const auto store_on_all_nodes = [&] {
    for (const SharedMapping& mapping : mappings) {
      mapping.store_text(offset, "a");
      expected[offset++] = 'a';
    }
  };
  for (const Release& release : {new_, old_}) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      store_on_all_nodes();
      upgrade_node(index, release);
    }
  }
  store_on_all_nodes();
  for (const SharedMapping& mapping : mappings) {
    EXPECT_EQ(mapping.synchronize(), 0);
  }
  EXPECT_EQ(read_file(get_path(0, "file")), expected);
}

TEST_F(MixedVersionTest, OldNodeReplaysARingWithCompressedEntriesFromBeforeTheRollback) {
  for (size_t index = 0; index < kNodeCount; ++index) {
    upgrade_node(index, new_);
  }
  change_version("finalize", "1.4");
  const std::string data = generate_data(1, 4096);
  write_file(get_path(1, "embedded"), data);
  change_version("rollback", "1.3");
  upgrade_node(0, old_);
  upgrade_node(2, old_);
  write_file(get_path(1, "ordered"), data);
  ASSERT_TRUE(apply_node_action(1, "kill"));
  ASSERT_TRUE(wait_for_members(0, kNodeCount - 1));
  EXPECT_TRUE(is_same_data(read_file(get_path(0, "ordered")), data));
  EXPECT_TRUE(is_same_data(read_file(get_path(0, "embedded")), data));
}

TEST_F(MixedVersionTest, ReplaysTheLogOfTheOtherRelease) {
  ASSERT_TRUE(apply_node_action(2, "stop"));
  remount_node(1, new_);
  for (const size_t victim : {0, 1}) {
    const size_t survivor = 1 - victim;
    // A checkpoint can empty the log just before the kill.
    for (uint64_t attempt = 0; attempt < 5 && !has_replayed_a_log(survivor); ++attempt) {
      WriteLoad load(get_path(victim), (10 * victim) + attempt);
      ASSERT_TRUE(load.wait_for_progress());
      ASSERT_TRUE(apply_node_action(victim, "kill"));
      std::ignore = load.stop();
      ASSERT_TRUE(wait_for_members(survivor, 1));
      load.verify_durable_files(get_path(survivor));
      ASSERT_TRUE(start_node(victim, victim == 0 ? old_ : new_));
    }
    EXPECT_TRUE(has_replayed_a_log(survivor));
  }
}

}  // namespace
}  // namespace rollfs
