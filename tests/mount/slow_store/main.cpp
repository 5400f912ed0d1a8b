// A library for LD_PRELOAD. It delays each STORE notification that raises a cached size, as a busy
// machine can.
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <span>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t writev(int descriptor, const iovec* vectors, int count) {
  constexpr useconds_t kDelayUs = 8000;
  if (count == 3 && std::span(vectors, 3).back().iov_base == nullptr &&
      std::span(vectors, 3).back().iov_len == 1) {
    ::usleep(kDelayUs);
  }
  return ::syscall(SYS_writev, descriptor, vectors, count);
}
