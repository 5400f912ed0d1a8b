#include "daemon/platform_check.h"

#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/stat.h>
#include <unistd.h>

#include "fuse/host/thread_status.h"
#include "fuse/protocol/kernel_release.h"

namespace rollfs {
namespace {

constexpr const char* kMinKernelRelease = "6.18";
constexpr ino_t kHostPidNamespace = 0xEFFF'FFFC;  // PROC_PID_INIT_INO
constexpr uint64_t kRequiredCapabilities =
    (1U << CAP_SYS_ADMIN) | (1U << CAP_SYS_PTRACE) | (1U << CAP_DAC_READ_SEARCH) | (1U << CAP_KILL);

}  // namespace

std::optional<std::string> describe_unsupported_platform() {
  std::vector<std::string> causes;
  if (!is_kernel_at_least(kMinKernelRelease)) {
    causes.push_back(fmt::format("the kernel is older than Linux {}", kMinKernelRelease));
  }
  if (const auto credentials = read_thread_credentials(::getpid());
      ::geteuid() != 0 ||
      (credentials && (~credentials->capabilities & kRequiredCapabilities) != 0)) {
    causes.emplace_back("the daemon lacks the privileges of root");
  }
  if (struct stat pid_namespace{}; ::stat("/proc/self/ns/pid", &pid_namespace) != 0 ||
                                   pid_namespace.st_ino != kHostPidNamespace) {
    causes.emplace_back("the daemon is not in the host's PID namespace");
  }
  if (causes.empty()) {
    return std::nullopt;
  }
  return fmt::format("this node is outside the supported configuration (docs/limits.md): {}",
                     fmt::join(causes, "; "));
}

}  // namespace rollfs
