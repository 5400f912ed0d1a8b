// A library for LD_PRELOAD. Just before the process exits, it repeats the last eventfd_write(), as
// a worker thread that finishes at that moment would, and prints the outcome.
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>

namespace {
std::atomic<int> last_descriptor = -1;
}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, bugprone-reserved-identifier)
extern "C" int eventfd_write(int descriptor, eventfd_t value) {
  last_descriptor = descriptor;
  return ::write(descriptor, &value, sizeof(value)) == sizeof(value) ? 0 : -1;
}

extern "C" void _exit(int status) {
  if (last_descriptor >= 0) {
    ::dprintf(STDERR_FILENO, "the late worker has %s\n",
              eventfd_write(last_descriptor, 1) == 0 ? "succeeded" : "failed");
  }
  while (true) {
    ::syscall(SYS_exit_group, status);
  }
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name, bugprone-reserved-identifier)
