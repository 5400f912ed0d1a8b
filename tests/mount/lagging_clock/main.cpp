// A library for LD_PRELOAD. CLOCK_BOOTTIME does not pass the number of nanoseconds that the first
// 8 bytes of the file $ROLLFS_CLOCK_LIMIT_FILE contain, as in a guest whose clock has yet to
// include a pause of its machine.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

const std::atomic<int64_t>* map_limit() {
  const char* path = ::secure_getenv("ROLLFS_CLOCK_LIMIT_FILE");
  const int descriptor = path != nullptr ? ::open(path, O_RDONLY) : -1;
  const void* address = ::mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    std::abort();
  }
  ::close(descriptor);
  return static_cast<const std::atomic<int64_t>*>(address);
}

const std::atomic<int64_t>* const kLimit = map_limit();

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  const auto result = static_cast<int>(::syscall(SYS_clock_gettime, clock, time));
  if (result == 0 && clock == CLOCK_BOOTTIME && kLimit != nullptr) {
    const int64_t nanoseconds =
        std::min((time->tv_sec * kNanosecondsPerSecond) + time->tv_nsec, kLimit->load());
    *time = {nanoseconds / kNanosecondsPerSecond, nanoseconds % kNanosecondsPerSecond};
  }
  return result;
}
