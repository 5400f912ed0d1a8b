// The search for the descriptors of a file in /proc.
#include "fuse/host/process_scan.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <latch>
#include <thread>

namespace rollfs {
namespace {

// Returns the number of results for a descriptor that only a group of threads has.
size_t count_uses_in_private_table() {
  const int descriptor = ::memfd_create("scanned", MFD_CLOEXEC);
  struct stat status{};
  EXPECT_EQ(::fstat(descriptor, &status), 0);
  std::latch scan_finished(1);
  std::array<std::jthread, 8> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] { scan_finished.wait(); });
  }
  const size_t use_count = find_descriptor_uses(::getpid(), status.st_dev, {status.st_ino}).size();
  scan_finished.count_down();
  ::close(descriptor);
  return use_count;
}

TEST(ProcessScanTest, ReadsADescriptorTableOfSeveralThreadsOnce) {
  std::thread([] {
    if (::unshare(CLONE_FILES) != 0) {
      GTEST_SKIP() << "unshare(CLONE_FILES) failed";
    }
    EXPECT_EQ(count_uses_in_private_table(), 1);
  }).join();
}

}  // namespace
}  // namespace rollfs
