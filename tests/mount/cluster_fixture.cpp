#include "mount/cluster_fixture.h"

#include <sys/mman.h>
#include <sys/wait.h>

#include <array>
#include <iostream>
#include <regex>

#include "mount/clean_thread.h"
#include "support/mount_namespace.h"
#include "tools/cluster/fuse_mounts.h"
#include "tools/cluster/process.h"
#include "tools/cluster/text_file.h"

namespace rollfs {
namespace {

constexpr Duration kCommandTimeout = 240s;
constexpr Duration kTestTimeout = 420s;

testing::AssertionResult describe_failure(const CommandResult& result) {
  return testing::AssertionFailure() << "exit status " << result.exit_status << "\n"
                                     << result.output << result.error_output;
}

CommandResult run_from_this_thread(const std::string& arguments) {
  const FileDescriptor error_file(::memfd_create("stderr", MFD_CLOEXEC));
  const std::string command =
      fmt::format("2>/proc/{}/fd/{} timeout {} '{}' {}", ::gettid(), error_file.get(),
                  kCommandTimeout / 1s, ROLLFS_EXECUTABLE, arguments);
  FILE* pipe = ::popen(command.c_str(), "re");
  CommandResult result;
  std::array<char, 4 * kKiB> buffer;
  while (const size_t size = std::fread(buffer.data(), 1, buffer.size(), pipe)) {
    result.output.append(buffer.data(), size);
  }
  const int status = ::pclose(pipe);
  result.exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  result.error_output = read_all(error_file);
  return result;
}

}  // namespace

CommandResult run_rollfs(const std::string& arguments) {
  CommandResult result;
  run_without_descriptors([&] { result = run_from_this_thread(arguments); });
  return result;
}

testing::AssertionResult has_succeeded(const CommandResult& result) {
  return result.exit_status == 0 ? testing::AssertionSuccess() : describe_failure(result);
}

testing::AssertionResult has_failed_with(const CommandResult& result, const std::string& cause) {
  constexpr int kTimeoutStatus = 124;  // Higher values report a failed exec or a signal.
  if (result.exit_status > 0 && result.exit_status < kTimeoutStatus &&
      std::regex_search(result.error_output, std::regex(cause))) {
    return testing::AssertionSuccess();
  }
  return describe_failure(result) << "expected an error that matches: " << cause;
}

void ClusterFixture::SetUp() {
  ::umask(022);
  std::string name = std::filesystem::temp_directory_path() / "rollfs-test-XXXXXX";
  ASSERT_NE(::mkdtemp(name.data()), nullptr);
  directory_ = std::filesystem::canonical(name);
  ASSERT_SYSCALL(::chmod(directory_.c_str(), 0755));
  // The watchdog proceeds when this process closes the pipe or exits, or at the timeout.
  const std::string watchdog =
      fmt::format("trap '' INT; exec >/dev/null 2>&1; timeout {} cat; '{}' cluster down '{}'",
                  kTestTimeout / 1s, ROLLFS_EXECUTABLE, directory_.string());
  watchdog_input_ = ::popen(watchdog.c_str(), "we");
  ASSERT_NE(watchdog_input_, nullptr);
}

void ClusterFixture::TearDown() {
  if (needs_check_) {
    stop_and_check_cluster();
  }
  if (watchdog_input_ == nullptr) {
    return;
  }
  ::pclose(watchdog_input_);
  EXPECT_EQ(count_processes(), 0);
  if (HasFailure() && exists(directory_ / "logs")) {
    for (const std::string& name : list_directory(directory_ / "logs")) {
      std::cout << name << ":\n" << read_log_tail(directory_ / "logs" / name, 0) << "\n";
    }
  }
  ASSERT_EQ(count_mounts(), 0);
  if (HasFailure()) {
    std::cout << "the image and the logs remain in " << directory_ << "\n";
  } else {
    std::filesystem::remove_all(directory_);
  }
}

testing::AssertionResult ClusterFixture::start_cluster(size_t node_count,
                                                       const std::string& options) {
  testing::AssertionResult result =
      has_succeeded(run_cluster_command("up", fmt::format("--nodes {} {}", node_count, options)));
  needs_check_ = static_cast<bool>(result);
  return result;
}

nlohmann::json ClusterFixture::stop_and_check_cluster() {
  needs_check_ = false;
  const CommandResult down = run_cluster_command("down");
  EXPECT_TRUE(has_succeeded(down));
  EXPECT_EQ(down.error_output, "") << "a node did not leave in time";
  const CommandResult fsck = run_cluster_command("fsck", "--json");
  EXPECT_TRUE(has_succeeded(fsck));
  return fsck.output.empty() ? nlohmann::json::object() : nlohmann::json::parse(fsck.output);
}

CommandResult ClusterFixture::run_on_mount(size_t node_index, const std::string& command) const {
  return run_rollfs(fmt::format("{} '{}'", command, get_path(node_index).string()));
}

CommandResult ClusterFixture::run_cluster_command(const std::string& command,
                                                  const std::string& arguments) const {
  return run_rollfs(fmt::format("cluster {} '{}' {}", command, directory_.string(), arguments));
}

testing::AssertionResult ClusterFixture::apply_node_action(size_t index,
                                                           const std::string& action) const {
  return has_succeeded(run_cluster_command("node", fmt::format("{} {}", index, action)));
}

Path ClusterFixture::get_path(size_t node_index, const std::string& name) const {
  const Path mountpoint = directory_ / "mnt" / std::to_string(node_index);
  return name.empty() ? mountpoint : mountpoint / name;
}

nlohmann::json ClusterFixture::get_status(size_t node_index) const {
  const CommandResult result =
      run_rollfs(fmt::format("status '{}' --json", get_path(node_index).string()));
  EXPECT_TRUE(has_succeeded(result));
  return nlohmann::json::parse(result.output);
}

size_t ClusterFixture::find_coordinator(size_t node_count) const {
  for (size_t node = 0; node < node_count; ++node) {
    if (get_status(node).at("is_coordinator") == true) {
      return node;
    }
  }
  ADD_FAILURE() << "no node is the coordinator";
  return 0;
}

std::string ClusterFixture::get_disk_url() const {
  const std::string log = read_file(directory_ / "logs/disk.log");
  const size_t begin = log.find("tcp://", log.rfind("listening on "));
  return log.substr(begin, log.find('\n', begin) - begin);
}

size_t ClusterFixture::count_mounts() const {
  return std::ranges::count_if(read_fuse_mount_table().value(), [&](const auto& mount) {
    return mount.first.native().starts_with(directory_.native());
  });
}

size_t ClusterFixture::count_processes() const {
  const std::string prefix = directory_.string() + "/";
  return std::ranges::count_if(list_directory("/proc"), [&](const std::string& name) {
    return read_text_file("/proc/" + name + "/cmdline").value_or("").find(prefix) !=
           std::string::npos;
  });
}

bool ClusterFixture::wait_for_members(size_t node_index, size_t member_count) const {
  return wait_until(
      [&] {
        const nlohmann::json status = get_status(node_index);
        return status.at("state") == "serving" && status.at("members").size() == member_count &&
               status.at("recoveries").empty();
      },
      kRecoveryTimeout);
}

}  // namespace rollfs
