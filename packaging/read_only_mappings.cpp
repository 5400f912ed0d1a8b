// For LD_PRELOAD on kernels before Linux 6.6, which refuse MAP_SHARED on a rollfs mount. A private
// mapping that is never written shows the same pages, and so the writes of all nodes.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

// NOLINTBEGIN(*-identifier-naming, *-inconsistent-declaration-parameter-name, *-no-int-to-ptr)
extern "C" void* mmap(void* address, size_t size, int protection, int flags, int descriptor,
                      off_t offset) noexcept {
  const auto map_as = [&](int type) {
    return reinterpret_cast<void*>(::syscall(SYS_mmap, address, size, long{protection},
                                             long{(flags & ~MAP_TYPE) | type}, long{descriptor},
                                             offset));
  };
  void* const result = map_as(flags & MAP_TYPE);
  const bool needs_private_mapping = result == MAP_FAILED && errno == ENODEV &&
                                     (flags & MAP_TYPE) == MAP_SHARED &&
                                     (::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY;
  return needs_private_mapping ? map_as(MAP_PRIVATE) : result;
}

extern "C" [[gnu::alias("mmap")]] void* mmap64(void*, size_t, int, int, int, off_t) noexcept;
// NOLINTEND(*-identifier-naming, *-inconsistent-declaration-parameter-name, *-no-int-to-ptr)
